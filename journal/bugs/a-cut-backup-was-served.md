# A backup that was cut short was served as an archive

**Who found it.** An independent test of the fixes of backups and restores.

**How it showed.** A backup's first update after a restore was killed. That backup was later copied into the archive's place, and ids were given again. A first backup that was killed passed for an archive too.

**Cause.** Only `backup-end` told a backup from an archive, and an update wrote that last. An end from before the label's era was taken for [an earlier release's leftover](upgrade-stopped-restored-ledgers.md).

**Fix.** An update marks its place before it writes an entry or raises the label: with an empty `backup-end` if there is none, and with `backup-renewed` after a restore.
To raise the label last was rejected, since that label keeps a stale backup process from deleting the new era's bodies.

**Cost.** One more write in a backup's first update, and in its first after a restore.

**Test.** `a_backup_that_is_cut_short_at_any_write_is_not_served`.
