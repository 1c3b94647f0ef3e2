# A member that is resumed from a snapshot votes with its old disk

**This is not fixed.**

**How it showed.** After a snapshot of one member's machine, that member and a second saved three batches while the third lagged. The second
stopped, and the first was resumed from the snapshot, with its memory. It and the third elected a leader that lacked those batches, and a coordinator halted the ledger.

**Cause.** A guard doubts its disk only when it starts, and this one had never stopped.

**Fix.** None is possible on those two machines. All that they hold is as it would be after a mere pause, and then they must work without
the other. A guard might notice a jump of the clock, or a hypervisor's generation counter. But its etcd wakes at the same moment and may vote first, and a guard that stopped its
member after every pause would make the ledger need all three members each time. So only a witness outside those machines can tell.
The harm is limited: the high-water marks halt the ledger, and the second member [keeps its copy](guard-deletes-the-better-copy.md).

**Test.** `a_member_that_is_resumed_from_a_snapshot_does_not_vote_with_its_old_disk`, in the guard's fault tests, is expected to fail.

**Cost.** None.
