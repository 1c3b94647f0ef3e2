# The sequencer exited at every start if the id of its last receipt was pruned

**How it showed.** With `--keep-outcomes 1`, after a restore with no backup, one batch was cancelled. The sequencer then exited with 410 at each start,
and did not send the block again. The error did not name `rewind`.

**Cause.** It came with [the fix that spares a rollup that is in step](sequencer-took-over-a-chain-in-step.md), which also reads the batch of the last receipt.

**Fix.** A rewind undoes only the queue's last proof, and pruning spares that. So the check now asks for that proof alone. If there is none, no chain can be harmed.
Otherwise the undo log must lead from the last receipt to it, or a restore must have lost the last receipt's batch. If an outcome that the sequencer waits for has been pruned,
the error names `rewind`.

**Test.** `a_cancelled_block_is_sent_again_though_the_last_receipts_id_is_pruned`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** The check needs the leader, for the status. `UndoLog` has the new method `leads`.
