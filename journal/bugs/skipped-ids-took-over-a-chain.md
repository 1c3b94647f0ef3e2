# After a restore, the sequencer took another rollup's chain over

**How it showed.** A ledger was restored with a generous `--last-id` for each queue. Started on the wrong queue before that had a new proof, the sequencer rewound it
with no refusal, and that rollup's next batch failed.

**Cause.** A restore can leave the sequencer's own chain behind, so [its check](sequencer-disowned-a-restored-chain.md) allowed any older proof if the id of its last receipt
was lost. But every id that a restore skips shows as lost, on every queue.

**Fix.** The older proof must also end where this rollup has been: at a block in its undo log, or at a receipt, kept or abandoned.

**Test.** `ids_that_a_restore_skipped_give_no_leave_to_take_a_queue_over`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** After a restore, a check may read every receipt. If the backup's last proof is of a block of which the folder has no record, the sequencer exits, and needs a `rewind N`.
