# One failed read made a guard take its disk for damaged until it was restarted

**How it showed.** All three members stopped, and one came back with an empty disk. As another started, one read of its log failed with EIO. That made two bad disks,
so the ledger stayed down, and the status advised `tutti ledger recover`.

**Cause.** A guard reads its disk once in each session, and nothing ends the session of one that waits for a round which cannot be planned.

**Fix.** While it waits, a guard whose disk seemed damaged reads it every 10 s. If two readings in a row find the same log, and it has pledged to no round, it begins a new session.
The other guards see that as they would a restart. One reading is not enough, since an operator may be copying the files in.

**Not covered.** A disk that seemed empty is not read again. Restart the guard after you put a disk back, or mount it late.

**Test.** `disks::a_disk_that_could_not_be_read_is_read_again`, in the guard's fault tests.

**Cost.** None for a sound disk. After such an error the ledger waits about 20 s.

**Found by** a tester of the cluster.
