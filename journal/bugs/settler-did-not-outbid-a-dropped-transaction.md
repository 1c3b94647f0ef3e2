# A dropped transaction could still settle an abandoned batch

## How it showed
Found by an independent test of earlier leads. The node dropped a transaction that its peers kept. A restarted settler sent the new batch under that nonce at a usual fee, which replaced nothing there.

## Cause
A step was trusted to use the nonce up. A withdrawal had the same flaw: it began with its lowest bid, and a node that has nothing to replace takes that.

## Fix
A free nonce at a fork gets a withdrawal before the step. A withdrawal for a free nonce starts from the caps, and with blobs. A higher bid for the step itself was not chosen: the old tip is unknown, and a step that beat every tip could not be withdrawn.

## Test
`a_peer_keeps_a_transaction_that_the_node_has_dropped` in `settler/tests/chain/readings.rs`.

## Cost
A settler that did not send the abandoned batch itself pays one block and 0.004 ether at the fork, again after each restart there.
