# An import from a backup file forgot that its ledger had been restored

**Who found it.** An independent test of the operator's tools.

**How it showed.** A queue that the restore had left out was added with no `--new`, and gave out id 1 again.

**Cause.** A backup file has no record of a restore.

**Fix.** The backup's age, or a mark, shows the restore's epoch, and the import records it.

**Cost.** None.

**Test.** `a_backup_shows_whether_its_ledger_was_ever_restored`.
