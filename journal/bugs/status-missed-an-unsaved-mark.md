# The status missed a mark that was not saved

**How it showed.** By reading. The status named a high-water mark only if the leader's own last write had failed. A write that hung never
failed, and a standby's failure was only in that standby's log. So an operator could count on marks that were not on disk.

**Cause.** The error was kept in one process's memory, and was set only when a write ended.

**Fix.** A write that has taken 10 s counts as hung. Each coordinator puts why its mark is unsaved in its record in the roster, which it writes every
second anyway, and the leader names every coordinator that is up and has such a reason.

**Test.** `the_status_names_a_standbys_mark_that_fails_and_one_that_hangs` puts a folder in the way of one standby's file, and a pipe in the way of the other's.

**Cost.** One byte in each record.

**Found by** reading the code.
