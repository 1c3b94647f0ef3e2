# A log grew into a checkpoint from before it went back

**Who found it.** An independent test of the operator's tools.

**How it showed.** A copy of an archive was cut short in `log/`, after `checkpoints/`. The leader mended the log, which then grew to the old checkpoint's slot. After the loss of a disk, published proofs were gone.

**Cause.** A checkpoint was known only by its slot, and was never compared with that slot's entry.

**Fix.** A checkpoint counts only if it has its entry's revision, whose digest covers every change. Any other counts as damaged, so the log before it serves, and the leader writes a new state.

**Cost.** None.

**Test.** `a_log_that_grows_into_a_checkpoint_from_before_it_went_back_loses_nothing`.
