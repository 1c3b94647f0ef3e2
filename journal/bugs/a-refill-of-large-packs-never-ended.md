# A refill of large packs never ended on a slow link

**Who found it.** An independent test of the cluster after years of service.

**How it showed.** With outcomes of 65 kB and 30 Mbit/s, a mirror had 6 of 22 packs after 120 s, though the bucket had sent the ledger three times over.

**Cause.** Eight packs were read at once, with 10 s for each. With several copies, each was also asked for again after 50 ms.

**Fix.** The first batch is one pack. A batch that took under 5 s doubles the next, and one that took over 15 s halves it. A pack has 60 s, and the next copy is asked only after four times as long as the last pack took. The reads of `status` and `mend` are paced in the same way.

**Cost.** A read is still timed as a whole, since a store does not show a read's progress. The largest pack, of 32 MiB, needs 4.5 Mbit/s.

**Test.** `a_mirror_is_filled_through_a_link_that_is_slow_for_one_pack`.
