# After a restore that reopened a cancelled batch, an earlier release overwrote later proofs

**Who found it.** An independent test of the operator's tools.

**How it showed.** A cancelled batch's outcome was damaged, and later ones were sound. After the restore, a leader of `55409c0c` took the later batches for waiting ones, and a cancel replaced a proof.

**Cause.** A batch that waits again keeps that release off its queue with a value of `Cancel` that it cannot read. A cancelled batch kept its own value.

**Fix.** Such a batch has `Cancel::ReopenedCancelled` until its outcome. The mark was also overwritten by a later cancel, and by the doubt behind a lost id. It now outlasts both.
Showing the batch as lost was rejected, since its cancel is known.

**Cost.** That release stops such a queue, as it does for any batch that waits again. **Test.** `a_cancelled_batch_that_waits_again_keeps_an_earlier_release_off_the_later_proofs`.
