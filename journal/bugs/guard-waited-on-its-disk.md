# A guard waited on its own disk with no limit

**Who found it.** A review of the design.

**How it showed.** After a stop of all, a read hung on one member's disk. Its guard said "is starting" for good, and the two sound members never started.

**Cause.** A round needs every guard's report of its disk. The guard also waited for its disk before it listened, before it reported, and between its comparisons with the other members.
And it wrote etcd's certificate on the task that answers the other guards.

**Fix.** Once no read has ended for 30 s, the guard reports its disk as damaged, and goes on waiting for the same reading (`guard/src/guard/hung_disk.rs`). A limit on the whole reading was rejected: a large, slow
disk would count as lost, and it may be the last with a write. The writes before the report get 10 s. Starting etcd blocks no task, and the comparisons no longer wait for the work on earlier copies.

A guard whose etcd cannot be killed, or that cannot even open its folder of sockets, cannot show that etcd has stopped. That member counts as a dead machine.

**Cost.** A disk that hangs for 30 s counts as the one bad disk of three, as one that gives read errors does.

**Test.** `a_disk_that_hangs_counts_as_lost_until_it_answers`. No test hangs a write.
