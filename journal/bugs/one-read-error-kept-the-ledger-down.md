# One failed read makes a guard take its disk for damaged until it is restarted

**How it showed.** All three members stopped, and one came back with an empty disk. As another started, one read of its log failed with EIO. That made two bad disks,
so the ledger stayed down, and the status advised `tutti ledger recover`.

**Cause.** A guard read its disk once in each session, and nothing ended the session of one that waits for a round which cannot be planned.

A disk that seemed empty, such as one that is mounted late, was not read again either.

**A fix that failed.** We had a waiting guard read such a disk every 10 s, and start over once two readings found the same log. A test then lost an acknowledged batch with it, in 3 tries of 3.
An operator was copying the member's sound files back, and the copy stalled, or was just slow. A log that lacks its end reads as a sound one, so the ledger
started from a member that lagged. No number of readings shows that a copy has ended, and a stall is better than a lost write. So we undid the change.

**Fix.** A waiting guard reads such a disk every 2 s, but starts over only if no file has changed since the first reading (`reread.rs`). It then finds what a first reading
without the error would have found. It judges by each file's time of change, which no copying program can set back, and by its folder's time of modification, which shows a deletion.
If files have changed, the log asks for a restart once they are whole.

**What is left.** A guard that is started during a copy knows half a log [only by its database](half-a-log-passed-for-a-whole-one.md). Stop a guard before you put its disk back.
The times of files come from the machine's own clock, and setting that back is allowed for. On a network file system whose server's clock is behind, a copy that is made within that lag would pass.

**Test.** `a_disk_that_could_not_be_read_is_read_again`, `a_disk_that_is_mounted_late_is_read_again` and `a_disk_that_is_being_copied_back_is_not_read_again`, in `guard/tests/faults/disks.rs`.
