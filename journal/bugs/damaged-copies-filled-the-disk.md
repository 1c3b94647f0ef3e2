# Each restart could keep another damaged copy, until the disk was full

**How it showed.** In tests. With an entry that was damaged on every member, five restarts of one left five copies. And a copy with one bad bit in an old
entry was set aside for good, as each would be on a disk that keeps failing.

**Cause.** Any damage in a database was taken to hide a later milestone. And while the running members were all damaged, no copy was deleted at all.

**Fix.** etcd files its entries in the order of their writing, so damage before the last sound milestone hides no later one. Nor does damage that all the
running members have too. While they have it, a copy is deleted only if it has just the same, and the first is always kept.

A copy is still kept if its pages cannot be read, or if its damage comes after its last milestone, unless its log has a later one. It may hold anything.

**Test.** `copies::restarts_under_damage_that_every_member_has_do_not_fill_the_disk` and `copies::a_damaged_copy_is_not_set_aside_if_the_damage_can_hide_no_change`,
in the guard's fault tests.

**Cost.** While all the members have the same damage, a restart reads the previous copies up to three times.

**Found by** reading the code.
