# One bad bit in the leader, in a write that was on its way, lost an acknowledged batch

**How it showed.** The leader could not reach etcd for a second, and a bit flipped in what it was trying to write. If that was a body, the client got 202, and
the next leader found every copy damaged. If it was an outcome, the same write deleted the body, and the id answered 503 for good.

**Cause.** A body was hashed only before its chunks were sent, and nothing but [a pack of keys](bad-bit-in-a-pack.md) was read back. All members store what they are sent.

**Fix.** Each chunk is read back, and the body is hashed again after the last. If either differs, the client gets 503 and no id. Every change keeps a second copy of
its entries under a checksum, reads them back before anybody hears of it, and writes them again if they differ. That takes the place of the packs' own check.

A rewrite was at first trusted, and a leader that was deposed before it could make one confirmed the damaged change. Now each rewrite is read back too, up to three, and
a deposed leader confirms nothing that it has not read back (`a_record_that_is_damaged_again_as_it_is_saved_again_is_saved_once_more`).
A bit that flips in a key has [a cure of its own](bad-bit-in-a-key-on-its-way.md).

**Test.** `a_body_that_is_damaged_on_its_way_gets_no_id` and `a_record_that_is_damaged_on_its_way_is_saved_again`, in `crates/ledger/tests/saving.rs`.

**Cost.** A body crosses the network twice, and is hashed once more, before its 202. Each change waits for one more round trip, of about six reads at once.

On one busy host, with three coordinators, saving 30.7 MB took about 0.3 s longer (1.2 s became 1.6 s at the median of three noisy runs), and a small batch
20 to 30 ms longer. Over a link of 10 Mbit/s to the members, 6.5 MB took 10.8 s and not 7.1. At 8 Mbit/s two uploads of three got 503, where both had been saved before.

**Found by** testing the fix for a bad bit in a pack.
