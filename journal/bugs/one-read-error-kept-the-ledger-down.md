# One failed read makes a guard take its disk for damaged until it is restarted

**How it showed.** All three members stopped, and one came back with an empty disk. As another started, one read of its log failed with EIO. That made two bad disks,
so the ledger stayed down, and the status advised `tutti ledger recover`.

**Cause.** A guard reads its disk once in each session, and nothing ends the session of one that waits for a round which cannot be planned.

A disk that seemed empty, such as one that is mounted late, is not read again either.

**Not fixed.** We had a waiting guard read such a disk every 10 s, and start over once two readings found the same log. A test then lost an acknowledged batch with it, in 3 tries of 3.
An operator was copying the member's sound files back, and the copy stalled, or was just slow. A log that lacks its end reads as a sound one, so the ledger
started from a member that lagged. No number of readings shows that a copy has ended, and a stall is better than a lost write. So we undid the change.

**What to do.** Restart that guard, once its disk is whole.

**Test.** `disks::a_disk_that_could_not_be_read_is_read_again`, in the guard's fault tests, is expected to fail. It also checks that the restart loses nothing.
