# An upgrade stopped two kinds of restored ledger

**Who found it.** An independent test of the ledger's halts.

**How it showed.** One ledger had taken in a late backup with an id beyond the restore's, and had long passed that id. The other's archive was a copied backup, which a proper restore had followed. Both worked on the earlier release, and neither after the upgrade.

**Cause.** The leader held all abandoned entries against the restore's ids, however long ago it was. And any `backup-end` marked the archive as a backup, though the earlier restore did not delete that object.

**Fix.** Abandoned entries that lie in the copies halt the ledger only if they show an id beyond those given out before the term. Otherwise the leader logs a warning. A backup or a disk that turns up now still halts it either way. A `backup-end` from before the label's era is ignored.

**Cost.** A backup whose first run after a restore was cut short has such a label too, and so [passed for an archive](a-cut-backup-was-served.md).

**Test.** `a_late_backup_that_an_earlier_release_took_in_halts_only_while_its_ids_are_still_to_come` and `a_backups_end_that_an_earlier_releases_restore_left_in_the_archive_stops_nothing`.
