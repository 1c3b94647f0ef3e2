# A backup that was copied into the archive's place was served

**Who found it.** An independent test of the leads that others had left.

**How it showed.** The backup was behind, so an id went to a second batch.

**Cause.** No coordinator looked for `backup-end`.

**Fix.** An archive with that object is only down, as an empty one is. A restore deletes the object.

**Cost.** One more read in each survey. An archive that once began as such a copy needs `init --new-archive`, or that one file deleted.

**Test.** `a_backup_in_the_archives_place_serves_nobody_until_a_restore`.
