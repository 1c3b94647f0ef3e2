# A backup's cancel denies a proof that a lost ledger published

**Who found it.** The simulator, with `--restores`, in one seed of 4,000. An independent test has since shown it on real processes.

**How it shows.** The disks and the archive both lose a cancel. The restore is not given the backup that has it, and the batch is proven. Then both places lose all trace of that restored ledger, and a second restore is given the backup.
The batch then shows as cancelled, with no `lost`, though a client has its proof.

**Cause.** A restore takes a backup's confirmed cancel for final. Its sources are the same as if the first restore had never been.

**Fixed where anything shows the first restore.** If a copy, a backup or a mark shows a confirmed entry of a later era than the kept log's, the cancelled batches that wait become lost.

**Not fixed otherwise.** The second restore then reads the same bytes as an ordinary one, which must show the batch as cancelled. Putting every such cancel in doubt would tell each of those clients to send its batch again, after every restore.
Nor would that be a cure: a backup that is a few seconds later has the cancelled outcome itself, and no restore can doubt every outcome.

**Test.** `a_cancel_is_not_final_if_anything_shows_that_the_ledger_was_restored_without_it`, and the expected failure `a_cancel_that_only_a_backup_has_denies_no_proof_of_a_ledger_that_left_no_trace`.
