# A restore called lost proofs pruned, in silence

**Who found it.** An independent test of the operator's tools.

**How it showed.** The disks were lost, and the archive had gone back to id 80. The backup had pruned up to 192. The restore named no loss, ids 81 to 192 got 410, and `last_pruned` counted the 80 that were still served.

**Cause.** A restore took whatever a source had pruned, and no file had, for deleted on purpose.

**Fix.** The queue counts as pruned only up to the gap, whose ids get placeholders and are named. They keep their idempotency keys, since second copies often bring their outcomes back. So a repeated `POST` gets the lost id again, and needs a new key to be saved.
At first a second restore dropped those keys, as an independent test showed. It now keeps any key that one source holds beside its id's placeholder.

**Cost.** The placeholders stay in the store until they are pruned. **Test.** `outcomes_that_a_backup_has_pruned_and_the_archive_has_lost_show_as_lost_until_they_turn_up`.

## The reverse

**Who found it.** An independent test of the core.

**How it showed.** A ledger left its archive with `--no-archive`, and deleted its outcomes up to 64 on purpose. After a restore from its backup, with the old archive, those ids showed as lost, which tells a client to send their batches again.

**Cause.** A backup did not say why it had pruned. A pruning into an archive always ends with a whole segment, so the fix above took only any other end for a deletion on purpose. One such deletion in 64 ends there too.

**A fix that was undone.** A queue's item in a backup ended in one more byte if its pruned outcomes were gone for good. A restore believed that, and likewise disks that had served since their last restore.
A second independent test restored a backup, served one batch with no archive, and then joined an old copy of the archive. Lost proofs then counted as pruned for good, since the store's record looks the same after a deletion and after such a restore.
That hides a loss, where this bug only raises a false alarm. The cure needs a new record that only a deletion on purpose writes.

**Test.** The expected failure `outcomes_that_were_deleted_on_purpose_do_not_show_as_lost_after_a_restore`.

## What is left

A gap of over 200,000 ids still counts as pruned, and the command prints how far. Each lost id needs a placeholder in the store, and a plan is made in memory. The cure is a record of lost ranges that every read consults, which changes a format. It was not tried.
The expected failure is `a_proof_in_a_gap_of_over_200_000_pruned_ids_shows_as_lost`.
