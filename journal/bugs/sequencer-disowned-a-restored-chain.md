# After a restore, the sequencer took its own chain for another rollup's

**How it showed.** It had a rewind pending, and was started while batches that had waited in the backup were being proven again. It exited, saying that the
last proof was not this rollup's, and advised taking the queue over.

**Cause.** It came with [the check at each start](pending-rewind-took-over-a-chain.md). That allows a chain that is behind if the last receipt's batch is lost.
But an id shows as lost only in its turn, and that batch may be among those that wait.

**Fix.** The check first waits for that batch's outcome, and then reads the last proof.

**Test.** `a_pending_rewind_waits_for_a_restored_cluster_to_catch_up`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** One more request in each check. Such a start sends nothing until that outcome has come.

**Found by** testing the fix for pending rewinds.
