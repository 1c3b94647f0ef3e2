# A second pass over a slice's time

## The problem
On 128 machines the real batch [missed its target of 60 s by up to 4%](fleets.md), and the gain had to come from the prover. In small
slices we wanted 1.2 times the speed of `a6db99d`, and [had 1.01 to 1.10](slice-speed.md).

All figures are from one core of an Emerald Rapids guest, on a host with three to nine times as many busy threads as cores. The
guest has no cycle counter. Kernels took turns, a call each, and we give the median of the pairs' ratios. Whole slices ran on
one core at the same time, and we compared their CPU. Zen 5, which the fleets have, was timed only [afterwards](#afterwards-on-zen-5).

## Where it stands
CPU in ms for a slice of payments, batch by batch. Sharing a core on that host makes every figure a tenth or more too high.

| | Before | Now | Times faster |
|---|---|---|---|
| **Against `a6db99d`,** 7 slices of 2^18 on IFMA | | | |
| BN254 | 2,159, 2,038, 1,996 | 1,900, 1,761, 1,750 | 1.14, 1.16, 1.14: **short of 1.2** |
| BLS12-381 | 3,929, 3,847, 3,851 | 3,261, 3,157, 3,189 | 1.21, 1.22, 1.21 |
| **Against the code before this page,** on BN254 | | | |
| IFMA, 7 slices of 2^18 | 2,120, 2,258 | 1,886, 1,967 | 1.12, 1.15 |
| IFMA, 2 slices of 2^19 with no shifted keys | 4,210, 4,335, 4,373 | 3,885, 3,850, 3,760 | 1.08, 1.13, 1.16 |
| AVX-512F, 2 slices of 2^18 | 3,595, 3,515 | 3,565, 3,455 | 1.01, 1.02 |
| AVX2, 2 slices of 2^18 | 4,855, 4,884 | 4,660, 4,715 | 1.04, 1.04 |

The gain is larger where memory is contended. Taking each task's best time, in quieter moments, 2 slices of 2^18 were only 1.05 to
1.07 times faster than before.

Against halo2-axiom at 2^16, six runs on that host gave these times its speed: 16.0, 12.6, 12.0, 15.2, 18.7, 19.1.
The aim was 15 times. Four runs reach it, but the host was too noisy to call it met.

## What a slice must do
We first looked for work that could be left out with the same proof. A slice has seven MSMs of full length and full-size
scalars, and three of about half the length for its wires.

| Idea | Outcome |
|---|---|
| Unused rows give the running product one scalar. Add their points first. | **Built.** They are 3.5% of the rows at 2^18 and 2^19, and 30% at 2^16 and 2^17. |
| `L_row(α)`, and the template's polynomials at `α`, are the same for all of a worker's slices. | **Built.** Round 4 went from 27 ms a slice to 14, with seven slices of 2^18. |
| One pass over each coset, where the fixed polynomials are cached. `L_0·(Z − w)` on one coset, not three. | **Built.** `QuotientLow` went from 234 ms to 222, with the changes to formulas below. |
| Merge a worker's slices into one MSM, so that buckets are folded once. | Up to 14% of an MSM, by count. But a reply would no longer be one slice's, which moving tasks and finding a wrong slice both need. |
| Merge equal values of different variables. Neighbouring Merkle paths share their top levels. | With a million accounts that is about 8% of the wires' scalars: 0.7% of a slice after finding them (an estimate). |
| Split each scalar by the curve's endomorphism, so that two windows share their buckets. | 3.5% fewer additions at 2^19 by count, less about 1% for the splitting, and nothing beside shifted keys. |
| Evaluate `K`, the quotient's linear terms, on three cosets, which saves its NTT. | 0.5% of a slice by count, for six more cached columns, and five more NTTs where memory is short. |

## Sorting by bucket
With the points sorted by bucket, a sum can stay in one SIMD lane from its first term to its last. Nothing is stored or loaded again in
between, so eight additions take about 750 vector operations instead of 892. We built it for every backend (`db73283`), and removed it.

| Time against the unsorted MSM | 2^16 | 2^17 | 2^18 | 2^19 | 2^18 with five shifted copies | 2^18, BLS12-381 |
|---|---|---|---|---|---|---|
| Points prefetched eight at a time | | 0.92 | 1.00 | 1.05, 1.18 | 1.12 | 1.05 |
| Two at a time, spread over all the loops | 0.90 | 0.91 | 0.93 | 0.96, 1.01, 1.04 | 1.12, 1.14 | 1.00 |

**Wrong guess: that prefetching would hide the random reads.** It does while the points fit in the third-level cache. Beyond that a
quarter of the loops' time was spent in the prefetches themselves. Sorting also took 12% of an MSM, where scheduling the additions without sorting takes 9%.
Sorting may win on a processor that can wait for more reads at once.

## Plain loops
**Wrong guess: that the loops wait.** A profile gives each loop 0.2 ns for each vector operation, which is two a cycle: all that this
processor has. So only fewer operations help, and the loops that were pipelined by hand had nothing to offer here. Both curves now
run the same plain loops, with about 860 operations on BN254:

- `y3` is found from the point that is added, whose coordinates are below p, so it needs no reduction.
- The slope's square is a true square, and double-word shifts (VBMI2) cut and join the limbs.
- The backward pass takes 16 groups through all of its steps while they are in the first-level cache.

| Time against the pipelined loops | 2^19 | 2^18, shifted | 2^18, BLS12-381 |
|---|---|---|---|
| Plain loops, with the next batch's prefetches spread over all four | 0.95, 0.96, 1.00 | 0.96, 0.96 | 0.89, 0.94 |
| And a bucket's first point prefetched before it is copied | 0.95, 0.96 | 0.90, 0.98 | |
| **And the next group's points prefetched into the first level** | **0.93**; 0.87 and 0.89 on a busier host | **0.92**; 0.87 and 0.95 | **0.90** |

These gained nothing above the noise: batches of 1,536, blocks of 8 groups, and prefetching the targets before they are stored.
Nor did prefetching every window's digits when a key is shifted. Batches of 2,048 were 2% slower, except at 2^16.

A batch's one inversion is 5% of an MSM. A sketch of Pornin's binary GCD took 0.87 µs against 1.02 for `ruint` on BN254, and 1.52
against 1.67 on BLS12-381, before its last scaling. That is under 0.5% of a slice, so the library stays.

## Transforms and formulas
Both are at that same limit of two operations a cycle, so little was left.

| Tried, and kept | Time against before |
|---|---|
| The butterflies prefetch the next strip | 0.98 to 1.00 at 2^19, and 0.95 to 0.97 at 2^18 |
| And a value that is small enough is not reduced in place of a product with one | 1.00 at 2^19, and 0.93 at 2^18 |
| A formula's sums take two vectors in lockstep | 0.95 for a long chain of products, but 1.04 for short formulas of many columns |
| Lookups load straight into lanes, and are prefetched | reading inputs went from 3.2% of a slice to 2.5% |

## Shifted keys
[A key's shifted copies](msm.md#shifted-copies-of-the-bases) were counted as filling their share of the memory even when they took less: with room for six copies, only five are made. What is left now goes
to the next key, so some of seven slices get eight. Where memory allows, a key now has a copy for each window.

## Afterwards, on Zen 5
On 40 virtual machines of one core, `tutti bench` proved 7 slices of 2^18 rows with `a6db99d` and with `dba899e` alternately,
three times on each machine. The new code had 25 s from one batch to the next, in which to make its shifted keys.

| CPU for a slice, medians of 60 pairs | `a6db99d` | `dba899e` | Times faster; the worst and best pair |
|---|---|---|---|
| BN254 | 1,092 ms | 975 ms | **1.12**; 0.99 and 1.24 |
| BLS12-381 | 2,157 ms | 1,890 ms | **1.15**; 0.95 and 1.36 |

So the aim of 1.2 is missed on both curves there. We would next try the curves' endomorphism (GLV) where memory has no room for
shifted keys, and building witnesses with SIMD.

Against halo2-axiom at 2^16 rows, eight more machines took turns three times. From submit to proof, with the coordinator on the
same core, Tutti took 0.25 s and halo2 4.7 s: **18 times**, and from 15.6 to 22.6 in the 24 pairs. Within one process it was 21 to 27 times.
