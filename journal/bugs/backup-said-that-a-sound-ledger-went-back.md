# A backup said that a sound ledger had gone back

**Who found it.** An independent test of the operator's tools.

**How it showed.** A backup that had heard the mirrors was refused by the next one, which heard only the archive.

**Cause.** Its end was compared only with what the archive attests.

**Fix.** The backup's end is itself evidence that the entry was confirmed, if the copies have that entry.

**Cost.** None.

**Test.** `a_backup_that_has_heard_the_mirrors_is_not_ahead_of_the_archive_alone`.
