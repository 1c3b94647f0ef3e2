# One bad bit in a bid stopped elections and backups for good

**How it showed.** etcd was sent the value of `seat` with one bit flipped, as a coordinator with bad memory might send it. Nobody was elected again, and
`tutti ledger backup` failed too. The only way on was an older backup.

**Cause.** Every member stores what it is sent. A term [mends its changes](bad-bit-on-the-way-to-the-ledger.md), but only while it has its seat.
A bid needs the last epoch, so no coordinator bids for a seat that it cannot read.

**Fix.** While a write waits, the checksum of its keys covers a new seat's value too. And a bid writes its epoch under a second key, `seat/epoch`. One bad bit spoils only one of the two, so
a seat that cannot be read counts as vacant, and the next epoch is still known. A restore takes the seat with no bid, so its epoch counts too.

In etcd, the coordinator first replaces the damaged value by a sound empty one, which its bid can check. It does so only if every member answers with the same damage. If one has another
value, the rest may have skipped its writes, and must not come to look sound. So those elections waited for a member that was down, [until a later fix](one-bad-bit-stopped-the-ledger.md).

| Other fix | Trouble |
|---|---|
| Find the flipped bit by the entry's checksum, and flip it back | This was the first fix. A bit in the tag or length before the value cuts the value short, and the epoch is lost. |
| Guess the epoch from the clock | The guess might be too low, and two terms with one epoch would share their bodies' keys. |

**Test.** `a_seat_that_is_damaged_on_its_way_does_not_stop_elections` and `a_seat_that_is_cut_short_on_its_way_does_not_stop_elections`, in `guard/tests/faults/bits.rs`;
`no_epoch_is_used_twice_whichever_of_its_two_copies_is_lost`, in `ledger/tests/elections.rs`; and the tests of bids in `ledger/tests/saving.rs`.

**Cost.** One more small entry in each bid. A ledger that lacks the key gets it at its next election.

**Found by** testing the fix for a bad bit in a key.
