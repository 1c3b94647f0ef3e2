# After a restore from a backup, `last_pruned` counted outcomes that the archive still served

**Cause.** A backup says how far a queue was pruned, but not how much of that is in the archive. So a restored ledger took it all for gone, and its first state overwrote the archive's own record of that.

**Fix.** Before a leader writes the first state after a restore, it reads that record from the archive's last state. It takes the record only if the ledger is pruned no further than that state, since later prunings had no archive.
If that state is damaged, the figure stays too high. A new item in the backup would have been simpler, but the earlier program could not read such a file, and older backups would still lack the item.

**Test.** `after_a_restore_from_a_backup_only_the_outcomes_that_the_archive_lacks_are_gone`.

**Cost.** One replay of the archive, in the first term after a restore.
