# A member that had skipped a write was believed

**Symptom.** With a bit flipped in an entry that writes check, one member refused writes that the others applied. A client that had not made those writes then read old values from that member, until its guard stopped it.

**Cause.** A read asked one member. The reader noticed a skip only by etcd's count of writes, which other writes soon raised again.

**Fix.** A read asks two members at once, and takes the answer with the latest entry (`later_writes_do_not_hide_that_a_member_has_skipped_one`). The price is a second entry in etcd's log for each read.

**Rejected.** Adding the checked entries to every read costs less, but misses a member whose entry has become whole again. Repeating a read until two members agree could starve beside the heartbeat.
