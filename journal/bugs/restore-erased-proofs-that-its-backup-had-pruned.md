# A restore erased a halted ledger's only copies of proofs that its backup had pruned

**Who found it.** An independent test of the operator's tools.

**How it showed.** The archive was lost, and an old disk with proofs 1 to 40 was halted. The restore of a later backup, which had pruned those into the archive, erased them.

**Cause.** The check that a backup holds all that the ledger does excused every id that the backup had pruned.

**Fix.** If the backup's ledger had an archive, a restore that does not read the archive refuses to erase such an outcome.

**Cost.** The operator restores with the archive, or to a new ledger. **Test.** `a_restore_erases_no_outcome_of_a_halted_ledger_that_its_backup_has_pruned_into_an_archive`.
