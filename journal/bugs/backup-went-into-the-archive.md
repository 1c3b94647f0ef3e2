# A backup could be written into the archive, or a mirror

**Who found it.** An independent test of the operator's tools.

**How it showed.** `--out` with the archive's URL and a slash more was reported as a backup.

**Cause.** Places were compared by their names.

**Fix.** Before it first uses a place that has a label, the backup writes a probe there, and looks for that in the archive. A mirror is known by its number.

**Cost.** Four calls, once.

**Test.** `neither_the_archive_nor_a_mirror_is_taken_for_a_backup`.
