# One member's full disk shut the other members out

**Who found it.** Independent tests of the ledger and of the core.

**How it showed.** One disk of five filled, and no restarted member could join again. With three members, a disk that had been full counted for nothing after it had room again, so a second full disk stopped the ledger.

**Cause.** The guard swapped its voter for a learner before it had tried its disk. The learner could not start, and only one member may be out at a time.

**Fix.** The guard first checks that its disk can be written, and has room for the leader's database and a log (`guard/src/rejoin.rs`). The status no longer says that a member which waits to join is about to start.
A learner that is stuck for another reason, such as a blocked peer port, is [relieved](stuck-joiner-shut-the-others-out.md).

**Cost.** A member needs 128 MB free, besides the size of the database, before it joins.

**Test.** `a_member_whose_disk_takes_nothing_shuts_no_other_out`.
