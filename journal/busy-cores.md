# MSMs on a worker whose cores are all busy

*2027-01-10.*

**Shifted copies do make a busy worker's MSMs 1.07 to 1.14 times as fast. But they were made more slowly than homes moved, so many slices had none.**
They now come about twice as quickly. The adder is 1.06 times as fast on a Xeon.

## The problem

On 72 machines, a residue's MSM took 192 ms on a slice that had stayed on its worker, and 200 ms on one that had moved. We expected 1.17 times.
Either few slices had copies, or copies gain little when eight cores share the caches and the memory.

## Copies gain with every core busy

Eight threads each ran MSMs of 2^18 points on BLS12-381, with a table of their own. The figures are means in ms, of 32 MSMs on Emerald Rapids and of 48 on each of four Zen 4 guests.

| | Emerald Rapids | Zen 4 |
|---|---|---|
| No copies, with split scalars | 250 | 385, 378, 510, 462 |
| **15 copies, windows of 17 bits** | **224** | **336, 336, 440, 430** |
| 5 copies | 241 | 356, 348, 483, 440 |
| 16 copies, windows of 16 bits | 247; 230 by the median | 356, 340, 442, 427 |
| 15 copies, in two bands of buckets | 237 | 350, 334, 479, 426 |
| 15 copies, prefetched past the third-level cache | 230 | 352, 317, 465, 420 |

**Wrong guess: that the buckets of eight MSMs would push each other out of the cache.** With every point and bucket forced into the cache, the Xeon was only 3% faster.
On Zen 4 an addition takes up to 7% less with 2^14 buckets than with 2^16, but then there are more additions. Nine tenths of the memory was on huge pages.

## But they came too slowly

A real worker of eight Emerald Rapids cores and 26,000 MiB proved 23 slices of `rollup` every 16 s. All its keys got 8 or 15 copies, and none was evicted. A batch fell from 58 core-seconds to 51.
**That took six slots,** since each key took 1.1 to 1.7 s of the whole worker. The threads met after each copy of each part, and they all faulted on the same huge page at once.

A worker makes copies only while it has no task. In a calm fleet of 24 Zen 4 workers that was 2.7 s in each slot of 12, which is about two keys. A third of the slices ran on another worker than in the batch before,
and a home that moves takes its copies with it. One worker's profile had 9% of its samples in making copies, and about a quarter of its MSMs still had none.

The 192 and 200 ms also compared different machines: slices move to the faster ones.
