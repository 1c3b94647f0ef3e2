# A guard waited on its own disk with no limit

**Who found it.** A review of the design.

**How it showed.** After a stop of all, a read hung on one member's disk. Its guard said "is starting" for good, and the two sound members never started.

**Cause.** A round needs every guard's report of its disk. The guard also waited for its disk before it listened, before it reported, and between its comparisons with the other members.
And it wrote etcd's certificate on the task that answers the other guards.

**Fix.** The guards still wait, but say why. Once no read has ended for 30 s, the status names the disk, and says when an empty one may take its place (`guard/src/guard/hung_disk.rs`).
The writes before the report get 10 s. Starting etcd blocks no task, and the comparisons no longer wait for the work on earlier copies.

**An attempt that failed.** The guard first reported such a disk as damaged, so that the others started without it. An independent test then lost two proven batches, with no archive: a sound disk stalled for 42 s,
a second disk was old, and the third member lagged. A round allows for one bad disk, and cannot tell an old disk from one that lags. So it must not spend that allowance on a disk that is only slow.

**Cost.** After a stop of all, one disk that hangs keeps the ledger down until it answers, or an operator replaces it, as one dead machine does.

**Test.** `a_disk_that_hangs_is_named_and_waited_for`, in which that disk alone has a batch. No test hangs a write.
