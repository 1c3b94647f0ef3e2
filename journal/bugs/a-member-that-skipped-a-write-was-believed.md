# A member that had skipped a write was believed

**Symptom.** With a bit flipped in an entry that writes check, one member refused writes that the others applied. A client that had not made those writes then read old values from that member, until its guard stopped it.

**Cause.** A read asked one member. The reader noticed a skip only by etcd's count of writes, which other writes soon raised again.

**Fix.** The other members list the same keys with their versions. An answer counts only if a second member had those versions at some revision during the read. If no listing shows that, all the members are asked through the log (`later_writes_do_not_hide_that_a_member_has_skipped_one`).
At first the later of two answers counted. But another write between the two could make the answer that lacked an entry the later one (`writes_during_a_read_do_not_hide_that_a_member_lacks_an_entry`).

**Rejected.** [Sending every read through the log of two chosen members](../attempts/reads-from-two-members.patch). On a busy host a read took 40 ms in place of 21, and with 5% of the packets to the leader's zone lost, 130 ms in place of 48.
Adding the checked entries to every read costs less, but misses a member whose entry has become whole again. Repeating a read until two members agree could starve beside the heartbeat.

**The price.** A calm, tiny batch waits 0.23 to 0.26 s, against 0.19 to 0.23 s at `ea3bf4f1`. A save beside 24 busy cores took 76 to 111 ms, against 62 to 95. Both figures include the day's other changes.
