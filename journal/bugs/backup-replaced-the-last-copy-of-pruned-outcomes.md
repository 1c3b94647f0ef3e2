# A backup replaced the last copy of pruned outcomes

**Who found it.** An independent test of [the planner](../recovery.md).

**How it showed.** A file in `outcomes/` was damaged, and its second copy was lost. The next backup replaced the file that still had 20 of those proofs.

**Cause.** A backup reads no archive, and took every pruned outcome to be safe there.

**Fix.** A coordinator that finds no sound copy of a segment notes that in the store, until the segment is whole again. A backup excuses no id of such a segment.

**Cost.** One key for each such segment. A loss that no read and no scrub has met yet is not noted.

**Test.** `a_backup_never_replaces_the_file_that_has_outcomes_which_the_archive_has_lost`.
