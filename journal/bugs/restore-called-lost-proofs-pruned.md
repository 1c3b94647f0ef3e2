# A restore called lost proofs pruned, in silence

**Who found it.** An independent test of the operator's tools.

**How it showed.** The disks were lost, and the archive had gone back to id 80. The backup had pruned up to 192. The restore named no loss, ids 81 to 192 got 410, and `last_pruned` counted the 80 that were still served.

**Cause.** A restore took whatever a source had pruned, and no file had, for deleted on purpose.

**Fix.** The queue counts as pruned only up to the gap, whose ids get placeholders and are named. They keep their idempotency keys, since second copies often bring their outcomes back. So a repeated `POST` gets the lost id again, and needs a new key to be saved.
At first a second restore dropped those keys, as an independent test showed. It now keeps any key that one source holds beside its id's placeholder.

**What is left.** A backup does not say why it has pruned. A pruning into an archive always ends with a whole segment, so any other end is taken for a deletion on purpose. One such deletion in 64 ends there too, and then shows as lost.
A gap of over 200,000 ids still counts as pruned. The command now prints how far outcomes count as pruned for good.

**Cost.** The placeholders stay in the store until they are pruned. **Test.** `outcomes_that_a_backup_has_pruned_and_the_archive_has_lost_show_as_lost_until_they_turn_up`.
