# One bad bit in a log, a revision or the seat stopped the ledger

**Who found it.** An independent test of the ledger.

**How it showed.**

1. After a stop of all, a bit in the kind of one log's last record kept the ledger down, with two sound disks.
2. A bit in one entry's `mod_revision` was never found, and stopped all reads once another member was down.
3. A bit in a bid stopped all elections while one member was down.

**Cause.** No checksum covers the first two fields, and the guard trusted both. It read a vote as an entry's term, so that log beat every other, and its etcd could not start. Reads compared only revisions.
And a damaged seat was emptied only if every member answered.

**Fix.**

1. Each record must fit those before it: a known kind, a plausible term that does not fall, the next index, and one member's id (`guard/src/disk/mod.rs`).
2. The guard holds each entry's revision against the one that it is filed under. And two members with the same sound value confirm each other (`ledger/src/store/answers.rs`).
3. Most members will do, if no heartbeat has been written since the seat was. The damage then came with the bid, and the silent member cannot have taken writes that the others skipped.

**Cost.** A seat that is damaged later, on both running members alike, still waits for the third.

**Test.** `no_bad_bit_makes_a_log_pass_for_another`, `a_bad_bit_in_an_entrys_revision_stops_no_read_and_is_found` and `a_seat_that_is_damaged_on_its_way_does_not_stop_elections_while_a_member_is_down`.
