# An old copy of the sequencer's folder took payments while its node failed

## How it showed
Found by an independent test of the bridge. The folder went back to an old copy, and the node gave errors at the start. The sequencer acknowledged a payment of spent ether, under the number of a block that was settled already.

## Cause
A start [did without the node](a-lagging-node-stopped-the-sequencer.md) if `chain.json` showed an earlier look at the chain. An old copy has that file too. An error of the node's also made the start forget an alarm.

## Fix
A start does without the node only if the queue's last batch is one that this folder has sent, and no look has raised an alarm. Such a start gives a silent node 10 s. Any other start waits, and says so.

## Test
`an_old_copy_waits_for_its_node` and `a_restart_does_not_wait_for_a_silent_node` in `examples/sequencer/tests/rollup/nodes.rs`.

## Cost
The first start after a rewind or a failed batch needs the node.
