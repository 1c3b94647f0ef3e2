# One member could confirm a deposed leader's write

**Who found it.** A review of the design, which asked for a trial.

**How it showed.** A bad bit in a condition can make one member skip a bid, and keep the old seat. In a trial with such a member, a write that only that member had applied was read back as saved, against the two others.

**Cause.** The client assumed that a faulty member only ever skips writes. So a second member that was behind counted as confirming the first, both in the read-back of a change and in an ordinary read. But a member with an old seat applies writes that the others refuse.

**Fix.** A member that is merely behind confirms nothing (`ledger/src/store/etcd.rs`, `store/etcd/checked_read.rs`). A second member must have the same entries, unless its own copy of them fails its checksum.

**Cost.** While only two members run, and one has skipped a write, reads can fail. That member's guard stops it within a second anyway.

**Test.** `a_write_that_only_one_member_has_applied_does_not_read_back`.
