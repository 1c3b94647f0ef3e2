# A backup made a restore lose batches that it would have proven without that backup

**Who found it.** An independent test of the core.

**How it showed.** The disk was lost, and the archive was an old copy, in which two batches waited. A restore with a later backup, which had pruned their ids, showed them as lost, and the leader deleted their bodies. With no backup, they got their first proofs back.

**Cause.** The restore looked for batches to prove again only after the last id that any source had pruned. It found out later that the archive had lost those pruned outcomes.

**Fix.** The restore first works out which ids still count as pruned, and looks for such batches after those.

**Cost.** As for any batch that is proven again, a cancel that no source has is not honoured.

**Test.** `a_batch_that_waits_in_an_old_archive_is_proven_though_the_backup_has_pruned_its_id`.

## Batches that chain

This is open. A batch that chains waits again only if the next known proof follows on from it. Here unknown ids lie between the two, so the batch shows as lost.
The first test of the fix showed this. To skip that check would prove a batch that had failed behind an invalid one, since a batch that waits again is not judged against the chain.
A cure must judge such batches in turn, against the tip of their own time, and the scheduler keeps only the latest tip.
The expected failure is `a_chained_batch_that_waits_in_an_old_archive_is_proven_though_the_backup_has_pruned_its_id`.

## A cancel that turns up late

This is open, and the fix caused it. A second independent test cancelled the batch before its pruning, and brought the second copies back only after the workers had run. The batch got a proof, where it used to show as lost, and then as cancelled.
The fix stays. Without it, sound batches are lost for good, and a restore with no backup proves this batch either way. The restore could at least name the ids that it opens again.
The expected failure is `a_cancelled_batch_that_waits_in_an_old_archive_gets_no_proof_if_the_backup_has_pruned_its_id`.
