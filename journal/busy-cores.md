# MSMs on a worker whose cores are all busy

*2027-01-10.*

**Shifted copies do make a busy worker's MSMs 1.07 to 1.14 times as fast. But they were made more slowly than homes moved, so many slices had none.**
They now come 1.1 to 2.8 times as quickly. An MSM is 1.06 times as fast on a Xeon, and about 1.02 on Zen 4.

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

## What each change gains

| Change | Measured | Before | After |
|---|---|---|---|
| **A job takes its points through all the copies,** and each thread first touches a copy of its own | Seconds for four keys of `random` on eight Xeon cores, in turns | 6.2, 3.7, 5.1 | 2.2, 2.1, 2.2 |
| | Two keys on each of four Zen 4 guests: the medians of three turns | 2.3, 2.6, 2.7, 6.2 | 2.1, 2.3, 2.3, 3.7 |
| **A rung for every two limbs** (`tall_ladder.rs`) | ns for eight additions, on the Xeon | 437, 435 | 424, 425 |
| | On the four Zen 4 guests: **1% slower** | 772, 773, 599, 642 | 777, 790, 612, 644 |
| Its constants are broadcast, and not read as vectors | Zen 4. The Xeon does not change | 777, 790, 612, 644 | 771, 778, 604, 631 |
| A target is fetched again just before it is stored | Zen 4. The Xeon does not change | 833, 795, 557, 675 | 827, 793, 545, 664 |
| Batches of 1,536, where the second-level cache has 2 MiB | An MSM's ms on the Xeon, in two programs. Zen 4 gains nothing | 220, 213 | 213, 207 |
| A slice that is not at home caches its own `S` before the seal | Not timed. On the fleet, such a slice's low quotient took 0.65 MSMs, and 0.54 at home | | |

On a shared guest one MSM varies by a third. So for the figures in ns, each of eight threads changed its variant every 24 batches within one MSM, and added up each variant's time. Two copies of one variant then agree within 1%.

The real worker, now with 18 slices every 11 s, had its copies after three slots in place of five, and a batch then took 38.2 and 38.3 core-seconds in place of 39.9 and 40.9. Other programs on its cores spoilt two more runs. Its memory was the same.

Old and new then proved a slice of `random` on one core at the same time, three times. These are the times as fast.

| IFMA, BLS12-381, 2^17 and 2^14 rows | IFMA, BN254, 2^18, 2^16 and 2^14 | AVX2, BLS12-381 and BN254 | AVX-512F | Portable |
|---|---|---|---|---|
| 1.03 to 1.04; 1.02 to 1.03 | 1.02; 1.01; 0.99 to 1.01 | 1.00 to 1.02 | 0.99 to 1.00 | 1.00 |

## What gained nothing

| Tried, in ns for eight additions | Xeon | Zen 4 |
|---|---|---|
| A rung for every four limbs | 1% slower than one for each | 8% slower |
| The other factor's limbs read from memory at each use, to spill less | 1% slower | **15% slower.** We do not know why, since constants cost far less |
| Each of the prime's limbs loaded once for its two uses | the same | within 1% |
| Points fetched three groups ahead, in place of a batch ahead | the same | the same for the bases; 1 to 9% slower for the buckets too |
| The next slot fetched into the first-level cache | the same | the same |
| Batches of 768 or 2,048 | 3% slower; 3% faster | within 1% |

## Rejected: pairs with IFMA

On Zen 4, the rungs of four limbs had 7% more IFMA and took 8% longer. So we held each coordinate [as a pair](pairs.md) with IFMA too: a product is then three products of halves, and a reduction is short.
Eight additions take 1,044 IFMA in place of 1,284, and about as many more other operations. [The patch](attempts/pairs-with-ifma.patch) is whole, passes the kernels' and the prover's tests with IFMA, and applies to `0a2cc790`.

| An MSM's mean CPU time in ms, with eight threads busy | Whole elements | Pairs |
|---|---|---|
| Four Zen 4 guests, with copies | 337, 352, 344, 337 | 332, 357, 358, 340 |
| The same with none | 380, 399, 394, 386 | 372, 409, 390, 382 |
| The Xeon, crowded, with copies and with none | 235, 253 | 244, 266 |

**Wrong guess: that IFMA alone limits Zen 4.** A fifth fewer gained nothing. The backward pass grew from 1,575 instructions to 1,700, and its broadcast operands from 150 to 350. It was not timed on Zen 5.
In this form the endomorphism costs only additions, so it would be the place to try [Eisenstein digits](msm.md#rejected-digits-in-the-eisenstein-integers) again.

## What stands in the way

A busy Zen 4 guest takes 550 to 850 ns for eight additions, as its neighbours come and go. Its IFMA alone need about 350, if the clock is 3.7 GHz. With every point in the cache, one of the slower variants was 3 to 7% faster.
No variant here gained over 3%. What is left of a worker's gain is the copies' 1.1 times, on the slices that lack them.

## Counted, and not built

The five MSMs after the seal are all dense. The scalars of `z` repeat only over padding, which was handled already. `N(1) = 0` is the one linear relation among the quotient's residues, and it is used.

| Idea | Of the work after the seal | Why not |
|---|---|---|
| The whole gate on three cosets, before the seal | 2% | Nine more cached columns for a template, one of them for each chain id, and a second path where memory is short. The whole batch is no cheaper |
| Keep a former home's key and copies | 1.5%, with homes as restless as they were | With three batches' history, 80% of the fleet's slices would have been known to their worker, and not 66%. Homes that keep still gain more, for no memory |
| Copies for every key on a worker's disk | | A key has six holders, so a worker has about 105 |
| Copies by the endomorphism, for half the doublings | none, but copies come sooner | The halves miss 15 windows of 17 bits by 0.4 bits |
| Buckets kept in limbs, which need no packing | 3% on a Xeon | A third more memory for buckets, and a second type of point on every backend |
