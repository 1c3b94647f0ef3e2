# After a deep reorg, the sequencer paid a stranger

## How it showed
Found by an independent test of the bridge. A dropped payment was posted again, and went to the index's new owner. A stranger who copied the whole sign-up was not even noticed.

## Cause
An operation names an index. The sequencer forgot what it had dropped, and knew an account only by its key.

## Fix
A block's file has the Ethereum account of each sign-up, which is compared with the chain's. An operation that names an account which has changed hands is kept in `barred.json`, and refused. If the reorg has only removed the account, the bar ends when the same owner signs up at that index again.

## Test
`an_index_that_has_changed_hands_is_never_paid` in `examples/sequencer/tests/rollup/nodes.rs`.

## Cost
One more read for each sign-up. The contract still takes a block whose sign-up was copied exactly, so a running settler can settle it before the sequencer notices, and so can anyone who has kept its signed transaction. Only a signature over the owner would close that, and the circuit is fixed.
