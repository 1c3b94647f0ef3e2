# A backup of a restored ledger erased the archive's later changes

**Who found it.** An independent test of the operator's tools.

**How it showed.** An old backup was restored, backed up and restored again. Two proofs and a revocation then vanished from a whole archive.

**Cause.** The second backup had the restore's time as its age, so it counted as newer than the archive. A backup from a forked history with a higher count won in the same way.

**Fix.** A restored store is always joined with its archive by content, whatever its age, and a leader checks again before it writes a state: see [the planner](../etcd-ledger/recovery.md). So backups that already have a wrong age are safe too.
A new backup of such a ledger has the age of what was restored.

**Cost.** One reading of the archive and of the store after each restore.

**Test.** `a_backup_of_a_restored_ledger_takes_nothing_from_the_archive` and `sources_that_have_two_batches_under_one_id_both_stay_as_they_are`.
