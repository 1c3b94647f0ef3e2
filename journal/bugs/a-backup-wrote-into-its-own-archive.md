# A backup wrote into its own archive through another mount

**Who found it.** An independent test of the fixes of backups and restores.

**How it showed.** The archive had [a leftover `backup-end`](a-leftover-end-cost-a-restore-its-last-batch.md). A backup into it moved that end, so the ledger took its archive for a backup at the next start, and stopped.

**Cause.** A backup probed for the ledger's own copies only in a place with no `backup-end`.

**Fix.** It probes any place that coordinators would take for an archive. A true backup needs no probe, and so still goes on after a restore while the archive is down.

**Cost.** Two more reads in a backup's first update after a restore.

**Test.** `an_archive_with_a_left_over_end_takes_no_backup_and_loses_that_end_at_the_next_term`, and `a_backup_goes_on_after_a_restore_while_the_archive_is_down`.
