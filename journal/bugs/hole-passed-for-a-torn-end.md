# A block of zeros amid a log passed for a torn end

**Who found it.** An independent test of the guards.

**How it showed.** One block of 4 KiB in a running member's log was zeroed, with acknowledged records after it. For 130 s the status named nothing, and the copy stayed.

**Cause.** In the last segment the guard took any zeroed sector for a torn write, as etcd does, however many sound records followed.

**Fix.** The guard looks past the hole (`guard/src/disk/segment.rs`). Sound records there prove nothing by themselves, since a disk may write the sectors of one save in any order.
But etcd saves entries, then its state, and syncs both before it writes more. So an entry, a state and a third record, with checksums that follow on, show that the hole had been synced.

**Cost.** Each reading of a log also scans the unused part of its last segment.

**Test.** `a_zeroed_block_amid_a_running_members_log_is_found`. `a_hole_in_what_was_never_synced_is_a_torn_end` is its control.
