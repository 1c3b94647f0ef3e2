# An archive with a leftover `backup-end` lost its last batch as `--from`

**Who found it.** An independent test of the fixes of backups and restores.

**How it showed.** An earlier release had restored into a copy of a backup, and had left its `backup-end` there. That archive was later given to a restore as `--from`, which dropped its last acknowledged batch.

**Cause.** The restore took the archive for a backup, and kept only a backup's attested entries.

**Fix.** A restore no longer tells the two apart: a backup holds only confirmed entries, so it deserves at least an archive's trust. And each leader of a restored ledger deletes such a leftover.

**Cost.** One read in each term of a restored ledger.

**Test.** `an_archive_with_a_left_over_end_keeps_its_last_batch_when_it_is_given_as_a_backup`.
