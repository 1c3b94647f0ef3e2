# Members with equally slow disks passed the lead around

**Found by** a run on separate machines, and an independent test of modest disks.

**How it showed.** With about 30 syncs a second on every disk, the members handed over eight times in 40 s, and batches were refused. On a slow link their leader sent a body twice to the slower follower.

**Cause.** A tiny batch cost a member 11 syncs, and one of 12 MB cost 48. A leader that waited for its disk took one glance at a follower's, which passed whenever its queue was empty. And a leader dropped its push to the slower follower, which then fetched the same bytes.

**Fix.** [A body shares the sync of its entry, and deletions ride with other entries.](../one-log/members-store.md#syncs) A follower reports its slowest call of the last 5 to 10 s, which must be a quarter of the leader's wait. A push runs to its end, and that follower's entry waits for it.

**Test.** `a_batch_costs_each_disk_three_syncs_whatever_its_size_and_its_bytes_are_written_once`, `members_with_equally_slow_disks_keep_their_leader`, `a_leader_whose_disk_is_far_slower_than_other_slow_ones_hands_over`, `a_member_behind_a_slower_link_gets_each_blob_once`,
and `no_answered_write_is_lost_and_no_name_loses_its_bytes_when_all_lose_power`.

**Cost.** In an idle cluster a body is deleted up to 500 ms later. A leader whose disk hangs beside slow ones hands over only after four times their slowest call.
