# One bad bit in a bid stopped elections and backups for good

**How it showed.** etcd was sent the value of `seat` with one bit flipped, as a coordinator with bad memory might send it. Nobody was elected again, and
`tutti ledger backup` failed too. The only way on was an older backup.

**Cause.** Every member stores what it is sent. A term [mends its changes](bad-bit-on-the-way-to-the-ledger.md), but only while it has its seat.
A bid needs the last epoch, so no coordinator bids for a seat that it cannot read.

**Fix.** While a write waits, the checksum of its keys covers a new seat's value too. Once it is encoded, the value has etcd's entry checksum, which shows which
bit has flipped. So a coordinator that cannot read the seat flips that bit back, on condition that the value is still the damaged one.

It does so only if every member answers with the same damage. If one has another value, the rest may have skipped its writes, and must not come to look sound.
So elections wait for a member that is down.

**Still open.** A bit that flips in the tag or length before the value can cut it short, and then the epoch is lost:
`a_seat_that_has_lost_its_value_on_its_way_does_not_stop_elections`. A guess from the clock might be too low, and two terms with one epoch would share their bodies' keys.

**Test.** `a_seat_that_is_damaged_on_its_way_does_not_stop_elections`, in `guard/tests/faults/bits.rs`, and `a_bid_that_is_damaged_as_it_waits_is_not_saved`, in `ledger/tests/saving.rs`.

**Cost.** None while the seat is sound. No format changes.

**Found by** testing the fix for a bad bit in a key.
