# A member that was killed while it joined never found room again

**Who found it.** An independent test of the guards. No release had it.

**How it showed.** A member with 193 MiB free was killed during a join. It then stayed out for lack of space, though that had been enough for the first attempt.

**Cause.** The check for room counted the half-made copy's space as taken. That copy is deleted only after the check has passed. The guard has no other such check before a join.

**Fix.** The check also counts what the join will free before etcd starts: the surplus copies, and the log's spare segment (`Copies::freeable_bytes`). One function chooses the copies for both the count and the deletion.
Deleting first would be unsafe, since a round may need the copy in use until its member has left.

**Cost.** While the disk is short of room, each attempt to join reads the copies that may be surplus. A copy that may hold more than the ledger is still kept, and its space counts as taken.

**Test.** `hosts::the_copy_of_a_join_that_was_cut_short_leaves_room_for_the_next`, in the guard's fault tests.
