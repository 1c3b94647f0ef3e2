# A member that had skipped a write was believed

**Symptom.** With a bit flipped in an entry that writes check, one member refused writes that the others applied. A client that had not made those writes then read old values from that member, until its guard stopped it.

**Cause.** A read asked one member. The reader noticed a skip only by etcd's count of writes, which other writes soon raised again.

**Fix.** The other members list the same keys with their versions, and an answer counts if the first listing agrees. If that listing is later, or none comes, all the members are asked through the log (`later_writes_do_not_hide_that_a_member_has_skipped_one`).

**A second hole.** At first the later of two differing answers always counted. But a write between the two makes a damaged member's answer the later one, though that answer lacks an entry. This was found by reading the code.
Now another member must list the same versions at the later answer's own revision, or must still lack that revision (`writes_during_a_read_do_not_hide_that_a_member_lacks_an_entry`).

**Rejected.** Sending every read through the log of two chosen members: [the patch](../attempts/reads-from-two-members.patch) applies to `8f14b88b`. On a busy host a read took 40 ms in place of 21, and with 5% of the packets to the leader's zone lost, 130 ms in place of 48.
Adding the checked entries to every read costs less, but misses a member whose entry has become whole again. Repeating a read until two members agree could starve beside the heartbeat.

**The price.** A calm, tiny batch waits 0.23 to 0.26 s, against 0.19 to 0.23 s at `ea3bf4f1`. A save beside 24 busy cores took 76 to 111 ms, against 62 to 95. Both figures include the day's other changes.

We blamed the read-back of each change, which took three calls for each of its keys. It now takes three in all, yet a save took 34 and 38 ms, against 37 and 36 ms before, at a load of 120 to 135. So that guess was wrong, and the rise has no known cause.
