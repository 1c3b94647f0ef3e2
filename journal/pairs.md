# BLS12-381's base field as pairs, without IFMA

*Begun on 2027-01-08, and last changed on 2027-01-10.*

**Without IFMA, a worker's keys and their shifted copies hold each coordinate as c0 + c1·ω, where ω is a cube root of one. With AVX2 that makes an MSM 1.06 to 1.13 times as fast.**
The price is a second adder for one curve. Nothing of this kind made the IFMA adder faster. At first only shifted copies took the form, and only with AVX2:
[the last section](#the-roofline-without-ifma) has the rest.

Until that section, times are CPU times of whole MSMs with random scalars, on an Emerald Rapids guest of 32 cores with a load of 70 to 190. All versions were in one program,
each thread ran them in turns, and every sum was checked. A ratio is the median over turns, with quartiles in brackets. The old code against itself gave
1.00 (0.96 to 1.08). **Nothing was timed on AMD, and no whole slice was timed.**

## The problem

The adder is [63% of a slice](many-cores.md#what-is-left) with IFMA. With AVX2 it takes three times as long. Each product of two limbs
is [four operations on doubles](lanes.md), and an addition has about 680 such products.

## The design

Two multiples of p in Z[ω] have one half of 192 bits and one of only 64. So a half takes four limbs, a product takes three products of halves,
and a reduction by those multiples is short. `kernels/src/fma/pairs` has the formulas.

| One vector of additions, after its points are loaded | Operations on doubles | Instructions |
|---|---|---|
| Whole elements | 3,316 | 5,935 |
| Pairs, counted in the sketch | 2,625 | 5,072 |

- **Limbs have 49 bits.** With 48, R is hardly larger than a half, and products grow without bound.
- **Only points that never leave the process take the form,** so key files keep their bytes. A point is still 96 bytes.
- **Equal, opposite and infinite points** send their batch back through the stored form, and so to the portable adder.
- **The older adder's two passes now share one loop.** That leaves four large functions fewer to compile, against the four that pairs add.
  Built once side by side, the crate took 303 s of CPU before and 306 after.

## What each change gains

| Change | MSM | Threads side by side | Before, ms | After, ms | Times as fast |
|---|---|---|---|---|---|
| Pairs | 2^18, 15 copies | 1 | 1,163 | 1,083 | 1.08 (1.01 to 1.13) |
| | | 8 | 1,360 | 1,282 | 1.06 (1.04 to 1.10) |
| | 2^18, 5 copies | 8 | 1,338 | 1,237 | 1.09 (1.06 to 1.12) |
| | 2^16, all copies | 8 | 349 | 319 | 1.08 (1.02 to 1.13) |
| One loop for both passes | 2^16, BLS12-381 | 6 | 303 | 298 | 1.02 (0.99 to 1.05) |
| | 2^16, BN254 | 4 | 152 | 144 | 1.05 (0.99 to 1.09) |
| Asking which form points have | 2^16, BN254 with IFMA | 4 | 47 | 46 | 1.01 (0.97 to 1.05) |

The sketch of pairs measured 1.13 (1.08 to 1.21) at 2^16, under half the load, and 1.02 (0.97 to 1.16) in seven turns at 2^18.
**Wrong guess: that a fifth less arithmetic would be a fifth less time.** Nearly half of the instructions are not arithmetic, loading the points
costs what it did, and each inversion converts eight lanes both ways. In the sketch's profile the four loops of products took 0.85 of their old time.

## What gained nothing

The patches apply to `31abc57e`. "Alone" and "eight" are MSMs of 2^18 points with 15 copies, and "six" is of 2^16.

| Times as fast | Backend | Alone | Eight side by side | Six side by side |
|---|---|---|---|---|
| [The streamed adder](attempts/streamed-adder.patch) | IFMA | 1.01 (0.89 to 1.10) | 1.00 (0.93 to 1.06) | |
| | AVX2 | 0.96 (0.87 to 1.03) | 1.02 (0.94 to 1.07) | |
| [Two limbs to a rung](attempts/tall-rungs.patch), in place of one. [It was built later](busy-cores.md) | IFMA | 1.01 (0.98 to 1.12) | 1.02 (0.96 to 1.05) | 1.01 (0.95 to 1.07) |
| Four, by that patch's constant | IFMA | | | 1.02 (0.96 to 1.07) |
| [Two limbs to a rung](attempts/short-rungs-in-doubles.patch), in place of four | AVX2 | 0.98 (0.90 to 0.98) | 0.96 (0.87 to 1.03) | 0.94 (0.87 to 1.01) |
| [Differences multiplied without their carries](attempts/uncarried-differences.patch) | AVX2 | | | 0.99 (0.93 to 1.08) |

**The streamed adder** has no scheduler. It reads a transposed key in order, starts every bucket from a known point, and finds collisions when it stores a sum.
But scheduling is a small share beside BLS12-381's long products: under 2% of an MSM with AVX2. And a bucket's first point and each collision
now cost a whole addition, which is 2.5% more of them by count.

**A rung** is a shared factor, reduced once for both of its products. Taller rungs probably do gain 1 to 2% with IFMA on this Xeon. They trade carries for more IFMA,
though, and IFMA is what Zen 5 is short of. Time them there before taking them.

## The roofline without IFMA

*2027-01-10.* On fleets of Zen 3, a slice of 2^18 rows took 9 to 11 s, against about 2.4 with IFMA. These are CPU ms on one core of a busy Zen 5 guest, with each backend forced, before this section's changes.

| 2^18 rows on BLS12-381 | `ifma` | `avx512` | `avx2` | `portable` |
|---|---|---|---|---|
| An MSM with 15 copies | 170 | 320 to 370 | 600 to 655 | not run |
| An MSM with none | 180 to 215 | 450 | 720 to 825 | 2,440 |
| An NTT on a coset | 5.4 | 12 | 24 to 29 | 87 |
| A gate's formula | 6.2 | 15 to 17 | 28 to 34 | 97 |

No kernel stands out: each is about four times as slow with AVX2. A slice of hashes took 7.0 s with its copies, of which MSMs were 76%, and the witness 1.4%.

Zen 3 and Zen 5 each do two FMAs and two additions a cycle, on four doubles. A vector of additions has 2,750 such operations, in 5,700 instructions, and an MSM has a million vectors.

| An MSM with AVX2, at 3.5 GHz | ms |
|---|---|
| The floor of the ports | 200 |
| The same operations at the rate of a loop written by hand, with one factor in memory; with both | 260; 360 |
| The adder on points in the cache: best; median | 425; 600 |
| A real MSM, with copies; without | 600; 720 |

So by count a slice's floor is about 2.2 s, and it took three times that, where IFMA takes 1.8 times its floor. **The worst gap was that a worker with no copies had no pairs either.**
That is every stand-in. It is also every busy worker, since a key's copies take 15 to 20 s of an idle core with AVX2.

| Times as fast, each by itself | Zen 5, forced | Zen 3, all 32 cores busy; three runs |
|---|---|---|
| Factors read from memory, and coordinates loaded one at a time: an MSM with copies | 1.07 | 1.08, 1.05, 1.10 |
| That, and **keys held as pairs**: an MSM with no copies | 1.13 | **1.20, 1.24, 1.18** |
| The prime's limbs read from memory: an NTT | 1.03 | 1.01, 1.02, 1.01 |
| Pairs with AVX-512F, with copies and without | 1.05, 1.06 | |

The MSMs' rows include [the copies that are fetched ahead](msm.md#the-ladder-limb-by-limb-and-no-streaming), which are worth under 1% here. On Zen 5 old and new shared one core at the same time. On Zen 3 each of 32
processes ran them in turns, and an MSM took about 1,000 ms with copies, and 1,200 without.

Whole slices of 2^18 rows ran on that Zen 3 as 32 processes of the example `share`, eight of each kind, in turns with `1ddb9927`. These are the medians in seconds, for three runs.

| A slice | Before | After | Times as fast |
|---|---|---|---|
| Payments on BLS12-381, with no copies | 13.6, 13.1, 13.0 | 11.9, 11.7, 11.1 | **1.14, 1.12, 1.17** |
| The same with copies | 9.6, 9.2, 8.0 | 9.6, 8.6, 8.3 | 1.00, 1.08, 0.95 |
| `random` on BLS12-381, with copies | 9.9, 9.9, 8.8 | 10.8, 9.7, 8.8 | 0.92, 1.03, 1.00 |
| `random` on BN254 | 8.2, 7.9, 7.5 | 8.1, 8.0, 7.4 | 1.02, 0.99, 1.01 |

The two middle rows show no gain, and cannot resolve 7%: those processes made their copies first, and then ran while the others were ending. All the processes together took 0.90 of the CPU.

A key is converted in place when it is loaded, on one thread, in about a tenth of an MSM's time with AVX2. With AVX-512F it takes a few MSMs to win that back. `PreparedBases` is the type that may be in either form, so the ceremony's `Bases` never are.

### What gained nothing

These ran on points in the cache, in 3,000 turns on Zen 5. [The patch](attempts/products-in-lockstep.patch) is a sketch on `8d0b342f`.

| The adder, times as fast | Median | Best against best |
|---|---|---|
| **Factors read from memory, and coordinates loaded one at a time** | **1.09** | 1.04 |
| The factors alone: 12% fewer instructions | 1.03 to 1.04 | 1.01 |
| Two vectors in lockstep: as it was; with those factors | 0.92; 1.01 | 1.01; 1.04 |
| The first row, with a slot's two products a column at a time | 1.07 | 1.06 |
| That, beside the next slot's shared reduction | 1.03 | 1.08 |
| Against the first row: the accumulators' offsets read from memory too; one accumulator until it is full | 0.98; 0.96 | 0.99; 0.93 |

- **Wrong guess: that the reductions' long chains were the limit.** Interleaving them helps only the best times, when the sibling hyperthread is idle. It spills more, and so loses the medians.
- **The same factors in whole elements lost:** 0.92 on a gate's formula, and 0.97 to 0.98 on key generation. Two vectors in lockstep share a constant's load, and reading it twice undoes that.

### What is left

- **Limbs of 24 bits** need one FMA for a product, with no copy and no addition. By count an addition would take 4,300 instructions and not 5,100, but 2,000 FMAs and not 1,230. It is a new field, and was not built.
- **Eisenstein digits** with 13 copies should save 7% of an MSM with AVX2, by count, and only about 2% with IFMA.
- NEON needs only `own_form` in `backend.rs`, the module's `cfg`, and a measurement.
