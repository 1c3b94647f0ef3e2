# BLS12-381's base field as pairs, with AVX2

*2027-01-08.*

**With AVX2, a key's shifted copies hold each coordinate as c0 + c1·ω, where ω is a cube root of one. An MSM on them is 1.06 to 1.09 times as fast.**
The price is a second adder for one curve and one backend. Nothing that we tried made the IFMA adder more than 2% faster.

Times are CPU times of whole MSMs with random scalars, on an Emerald Rapids guest of 32 cores with a load of 70 to 190. All versions were in one program,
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
- **Only shifted copies take the form.** They never leave the process, so key files keep their bytes. A point is still 96 bytes.
  A worker with no room for copies gains nothing.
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
| [Two limbs to a rung](attempts/tall-rungs.patch), in place of one | IFMA | 1.01 (0.98 to 1.12) | 1.02 (0.96 to 1.05) | 1.01 (0.95 to 1.07) |
| Four, by that patch's constant | IFMA | | | 1.02 (0.96 to 1.07) |
| [Two limbs to a rung](attempts/short-rungs-in-doubles.patch), in place of four | AVX2 | 0.98 (0.90 to 0.98) | 0.96 (0.87 to 1.03) | 0.94 (0.87 to 1.01) |
| [Differences multiplied without their carries](attempts/uncarried-differences.patch) | AVX2 | | | 0.99 (0.93 to 1.08) |

**The streamed adder** has no scheduler. It reads a transposed key in order, starts every bucket from a known point, and finds collisions when it stores a sum.
But scheduling is a small share beside BLS12-381's long products: under 2% of an MSM with AVX2. And a bucket's first point and each collision
now cost a whole addition, which is 2.5% more of them by count.

**A rung** is a shared factor, reduced once for both of its products. Taller rungs probably do gain 1 to 2% with IFMA on this Xeon. They trade carries for more IFMA,
though, and IFMA is what Zen 5 is short of. Time them there before taking them.

## What is left

- Pairs are written for any vector of doubles. AVX-512F and NEON need only `own_form` in `backend.rs`, the module's `cfg`, and a measurement.
- Keys with no copies could be converted when they are read, if the other readers of `Bases` learnt the form.
