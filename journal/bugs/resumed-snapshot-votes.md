# A member that is resumed from a snapshot votes with its old disk

**Who found it.** An independent test of the ledger.

**How it showed.** After a snapshot of one member's machine, that member and a second saved three batches while the third lagged. The second
stopped, and the first was resumed from the snapshot, with its memory. It and the third elected a leader that lacked those batches, and a coordinator halted the ledger.

**Cause.** A guard doubts its disk only when it starts, and this one had never stopped.

**Fix.** Each guard asks the other members ten times a second how far they have committed, which never falls otherwise. If one has gone back, and no quorum answers without it, the guard stops its own member
(`guard/src/witness.rs`). The ledger then waits for every member, and goes on from the best log.

Two cases stay open:

- **The third member has not heard from the first since the snapshot.** No fix is possible on those two machines. All that they hold is as it would be after a mere pause, and then they must work without the other.
  A clock is no sign: a resumed machine's clocks may not jump at all, and a paused machine's do. A guard that stopped its member after every pause would make the ledger need all three members each time.
- **etcd elects before the guard has its answer.** An election takes at least 500 ms. In ten runs on a busy machine, in which everything woke at once, the guard stopped its member seven times, and
  the resumed etcd ended by itself three times. To rule the race out, each connection between members would have to wait for that question.

With [an archive](../etcd-ledger/archive.md), the coordinators replay what such a ledger lacks. Otherwise the high-water marks halt it, and the second member [keeps its copy](guard-deletes-the-better-copy.md).

**Cost.** Ten small calls a second from each guard to each other member.

**Test.** `a_member_that_has_seen_another_go_back_does_not_vote_with_it`. `a_member_that_is_resumed_from_a_snapshot_does_not_vote_with_its_old_disk` shows the first open case, and is expected to fail.
