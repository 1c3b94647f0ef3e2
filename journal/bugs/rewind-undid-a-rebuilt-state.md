# `rewind` undid the settled batches of a rebuilt state

**Who found it.** An independent test of the packer.

**How it showed.** A new operator's first batch failed. The queue had no proof, so the state went to its genesis. And a first batch with the wrong `--contract` bound a rebuilt state for good.

**Cause.** The undo log did not tell rebuilt batches from packed ones.

**Fix.** `rebuild` notes its end. A rewind with no target stops there, even if the queue has an older proof. A state at that point takes any contract, if it had none when it was rebuilt. An independent test found that the first fix lacked both conditions. The rewind also asks removed queues for their proofs. `--ends-at` leads forward again, for a state that was rebuilt before this note existed, or that was proven on another cluster.

Refusing to undo more batches than the queue has failed was tried on paper, and rejected: several refused batches leave no trace in a queue, and the manual says to rewind then.

**Cost.** One small file for each rebuild.

**Test.** `a_rewind_with_no_target_undoes_no_batch_that_a_rebuild_has_applied`, `a_rewind_undoes_no_batch_that_a_removed_queue_has_proven`.
