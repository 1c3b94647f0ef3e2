# The MSM

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A multi-scalar multiplication (MSM) fills Pippenger's buckets without sorting, by affine additions that share one inversion, in
plain loops over SIMD lanes.** Where memory is free it also uses shifted copies of the points, and elsewhere it splits long
scalars by the curve's endomorphism. That takes the fewest vector operations that we found, and they are what limits it.
The price is that repeated points fall back to slow code, and that the copies take several times a key's memory.

Below, a *stand-in* is a worker that takes over some of a slice, and P1 to P8 are [the promises](../ARCHITECTURE.md#the-promises).

## The problem

MSMs are about two thirds of a slice, so of the wait. [A sketch](kernels.md) had shown the method: Pippenger's buckets
with signed digits, filled with no sorting, by affine additions that share an inversion. At 2^21 that is 15 windows and
32.4 million additions. The sketch reached its best only with generated assembly, and had one curve and one thread.

`ROWS_LOG2=21 cargo bench -p tutti-kernels -- msm` prints the times. The floor is the IFMA that those additions need, at the rate
that the example `msm` of [the first prover](baseline.md#old-versions) (`a6db99d`) measured. Both machines below are guests whose
sibling hyperthread is someone else's. The same binary varies by a quarter from one minute to the next, so we timed every batch
and compared low percentiles.

## The first figures

These are of loops that were pipelined by hand, which [plain ones have replaced](#plain-loops-replaced-the-pipelined-ones). One
core, BN254, in ms. A range covers the best times of separate runs.

| | Zen 5 at 4 GHz, 2^21 | 2^16 | Emerald Rapids, 2^21 | 2^16 |
|---|---|---|---|---|
| The sketch in `std::arch` | 620 to 657 | | 971 | 41 |
| The sketch in assembly | 516 to 522 | | 866 | 37 |
| Our first version (`e70f408`) | | | 1,050 | 43 |
| With the scheduler and inversion below | 556 to 572 | 21 | 926 to 953 | 37 to 38 |
| **Pipelined, in batches of 1024** | **498 to 514** | **20 to 21** | **901 to 916** | **36 to 37** |
| Floor | 241 | 10 | 337 | 14 |

The last Zen 5 figures are from a build with timers in it, just before `cb00cd8`; the medians were 499 and 530. Eight
additions there take 35 ns in the forward pass, 58 in the backward pass, 7 in the inversion and 7 in the scheduler.

On the Xeon at 2^21: key generation 1,000 ms; bits 79; 32-bit values 145; half zeros 540; and the worst that we found,
a few full-size values repeated, 1,300. A tail of zeros costs only the scan that finds it. BLS12-381 takes 2.3 times as
long as BN254, where its IFMA alone would make it 2.5.

## The addition

An addition has six products, in three pairs with a factor in common. The sketch shared two of a product's five
reduction steps within a pair. A *ladder* shares four: 480 IFMA for eight additions instead of 540.

**Wrong guess: that IFMA is the limit.** The ladder's carries cost back almost all that it saved: 892 vector operations
against 919. Zen 5 does four of those a cycle, at most two of them IFMA, and the Xeon two of any kind. So the true floor
is about 240 cycles on Zen 5, either way you count, and we take 375. We kept the ladder, which needs no second way to
reduce and should be the better one when a sibling thread also wants the multipliers (not measured).

**Wrong guess: that the loops wait for memory.** With the scratch, or the points, forced into the first-level cache
they were no faster. They wait for their own chains of carries. A small model of the processor's schedulers matched
our loops and both of the sketch's once it looked only 40 instructions ahead, so the order of instructions matters.

**The compiler does not keep the source's order**, for four separate reasons, found by reading its output pass by pass:

| What it did | The cure |
|---|---|
| `[x; N]` is a loop, and arithmetic before a loop is sunk below it | `const { [x; N] }` |
| Plain loads and stores are moved up, and drag their arithmetic along | volatile accesses |
| The shifts that turn indices into addresses held back whole stages | work out offsets before the loop |
| Constants are parked in registers, and it reorders to relieve the pressure | read each constant where it is used |

The model then promised 15% for the two loops. The machine gave 7% in the forward pass and nothing in the backward
one. We do not know why; the clock may fall under real load, and a guest has no counters to tell.

## Scheduling the additions

A byte for each bucket says whether the batch has it already. Our first loop wrote each point to one of two lists with
no branch. It stalled on the stores, whose addresses hung on the byte just loaded. Now the loop only swaps bytes, and the
few odd points are picked out afterwards, 64 at a time. When under a sixth collide, they wait for the next batch instead
of being copied to spares. Together: from about 12% of an MSM to 7% on the Xeon.

Doublings, cancellations and points at infinity are noticed before anything is written, and that batch goes to the
portable adder. So the scheduler knows nothing of them, and repeated bases are right but slow.

## Settings

| Tried | Result |
|---|---|
| Inversion by `crypto-bigint` (`e70f408`), by Lehmer's method from `ruint` | about 8% of an MSM; 3%, in batches of 2048 on the Xeon |
| Batches of 1024, 2048, 4096 at 2^21 on Zen 5 | medians of 499 and 530 ms against 567 and 572. 4096 was a fifth worse than 2048 before the pipelining. 1024 spends twice as long inverting, but leaves room in the second-level cache, which the sibling shares. On the Xeon, with twice the cache, 2048 was 2% better |
| 14 windows, or 16 | no difference above the noise. 15 stays: its buckets take 4 MiB |
| Prefetching points, or scratch, into the first level | no gain above the noise |

## Threads

Threads take whole windows, and the plan prefers a number of windows that shares out evenly: 16 for eight threads, which
is 5% more additions.

**Wrong guess: that even shares end together.** With fixed shares (`85b71e8`) eight threads were only 5 times faster than
one on an otherwise idle Zen 3 guest (portable, 2^19), where key generation, whose threads steal work, was 7 to 8 times.
Now a thread claims a window's points a few thousand at a time, and when it is done it joins the window that has the most
left, with buckets of its own. That also replaced the planning for more threads than windows. Threads that become idle later [join in too](many-cores.md).

We could time that only on the Xeon while it was busy with other work. In the last five alternate pairs of runs at 2^21 on
eight threads, fixed shares had medians of 184 to 390 ms and joining 145 to 257, the better in each pair. Five earlier
pairs, under heavier load, went either way. One thread takes 900 ms, so that is 6.2 times faster at the best median and
7.1 in the best single run. At 2^16 four threads take 10 to 11 ms at the best medians, against 37.

Buckets are kept between MSMs, and the digits borrow a column's memory, so a warm MSM touches no new page.

## Shifted copies of the bases

With copies of the points times powers of two, several windows share one set of buckets. Fewer buckets are folded, and wider windows
pay. Small slices leave the memory for it. The time is against no copies, as the median of 15 alternate runs, on two occasions.

| 2^18 points, window bits × copies | 16 × 2 | 16 × 4 | 16 × 8 | 17 × 5 | 17 × 8 | 17 × 15 |
|---|---|---|---|---|---|---|
| additions, counted | 0.94 | 0.90 | 0.88 | 0.87 | 0.85 | 0.83 |
| BN254 | 1.02, 0.99 | 0.99, 0.95 | 1.00, 0.98 | 0.94, 0.93 | 0.91, 0.90 | 0.87, 0.86 |
| BLS12-381 | 0.99, 0.97 | 0.93, 0.93 | 0.90, 0.92 | 0.93, 0.94 | 0.93, 0.91 | 0.88, 0.91 |

**Wrong guess: that time follows the additions,** and so that 16 bits would do, whose buckets are half the size. We suspect that
copies must come from memory, where one key stays in the third-level cache. The plan takes 17 bits at this size, and 3 to 15 copies.

The wires' summed points get copies too, so one copy is 2.6 keys. Seven slices of 2^18 have room for five; 14 of 2^19 have none.
The copies are not in the key's file, which stays the same for every machine. Making them takes 1.5 s a key, so an idle worker does
it in 16 parts, and a stand-in does without.

The copies were at first counted as filling their share of the memory even when they took less: with room for six copies, only
five are made. What is left now goes to the next key, so some of seven slices get eight. Where memory allows, a key now has a copy
for each window.

## Plain loops replaced the pipelined ones

*2027-01-04.*

### First on BLS12-381

A slice on BLS12-381 took from 1.9 to 2.3 times as long as on BN254, by its size and the machine. Only the MSM differs: at 2^18
points it took 2.4 times as long, for 2.2 times the vector operations. Both curves ran the same loops, which were pipelined by
hand for five limbs.

Counting the compiled loops' instructions showed why. At eight limbs they stored 475 vectors for eight additions, of which some
300 were spilled registers. At five limbs they stored 105 in all. One step of those loops, a *ladder* of two products with their
loads and carries, needs over forty registers at eight limbs, and the Xeon stores only one such vector in two cycles.

An MSM of 2^18 points on one Emerald Rapids core, in ms. The two took turns step by step, seven times, and each figure
is the sum of the steps' best times, with the mean in brackets. There were two such runs.

| | IFMA for eight additions | BLS12-381 | BN254 |
|---|---|---|---|
| Ladders, pipelined by hand | 1,200 | 362 (463), 376 (435) | **153 (157), 153 (156)** |
| Plain loops of one product at a time, sharing half of a reduction | 1,352 | **300 (394), 312 (361)** | 157 (159), 153 (156) |

Eight limbs took the plain loops: an eighth more multiplications, a quarter of the stores, and 17% less time.
A slice of 2^18 rows of payments then takes 1.61 times as long as on BN254 (1.52 to 1.64 in seven rounds on one core). In the
same rounds the first prover took 1.89 times (1.62 to 1.95).

**A surprise:** on the Xeon the plain loops are as fast at five limbs too. The pipelined ones were tuned on Zen 5, where
multiplications and shifts have separate pipes, and we had no Zen 5 to time this on. So BN254 kept them for the time being, and the gain on
BLS12-381 is not known for Zen 5.

Loading the next group's points inside the loop of products made no difference (296 against 300).

### Then on both curves

*2027-01-05.* These figures, and those for sorting, are from [a crowded Emerald Rapids host](slice-speed.md#a-second-pass).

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

## Split scalars, and a pass on Zen 5

*2027-01-05.* A worker's share was still short of its targets, and MSMs were two thirds of it. These figures are from one core of a
Zen 5 guest at 3.5 GHz, on a host with two to three times as many busy threads as cores. One program held the old code and the new, and
ran an MSM with each in turn, checking every sum. A figure is the median ratio of 5 to 11 such pairs, and we give three programs' figures.

| Time against the code before this section | BN254 | BLS12-381 |
|---|---|---|
| IFMA, no copies: 2^19 points on BN254 (157 to 190 ms before), 2^18 on BLS12-381 (192 to 207) | 0.93, 0.94, 0.92 | 0.85, 0.86, 0.88 |
| IFMA, 2^18 with five copies | 0.97, 0.96, 0.95 | 0.89, 0.94, 0.86 |
| AVX2, no copies, the same sizes | 0.95, 0.91, 0.88 | 0.93, 0.99, 0.79 |
| AVX2, 2^18 with five copies | 0.99, 1.01, 0.98: **no gain** | 0.94, 0.98, 0.98 |

In single programs on BN254, bits took 0.95 of their time, 64-bit values 0.99, and full scalars at 2^16 and 2^12 points 0.93 and 0.83.
None of this was timed on a Xeon.

### Rotate the buckets, not the points

The curve's endomorphism multiplies a point by λ for one product, x by β. A scalar is `k₁ + λ·k₂` with halves of 127 or 128 bits, so
the same window of both halves can share one set of buckets. Libraries keep βx for every point, which is half a key more, or work it out
for every addition. We do neither. A task adds all the second halves, multiplies each *bucket* by λ, and then adds the first halves.
That is one product for each bucket, and the adders do not change.

Half as many buckets are folded, which is 3.5% fewer additions at 2^19 and 5% at 2^18. The split starts from the scalar's Montgomery words,
so it replaces the reduction that recoding did. On IFMA it takes 1.7% of an MSM where recoding took 0.9%, and the rotation takes 0.4%.
In all, BN254 went from 0.97, 0.95 and 0.97 of the old time to 0.93, 0.93 and 0.95. Short scalars would gain nothing, so a sample of 64
decides whether to split. Shifted copies already share their buckets, and very large MSMs do better with 15 windows, so those stay whole.

### Rejected: digits in the Eisenstein integers

The curve has six cheap automorphisms, so digits `p + qω` in radix m need only m²/6 buckets. We built that for every backend, with any
even radix and for shifted copies too (`677d29b`), and removed it. The buckets were rotated twice, and each of three passes added the
points whose digit had that rotation. At 2^19 it has 15 windows of 21,000 buckets, and 8% fewer additions.

| Time against the old code, in one program each | Binary digits, not split | Eisenstein digits |
|---|---|---|
| IFMA, BN254, 2^19 | 0.98 | 1.08 |
| IFMA, BLS12-381, 2^18 | 0.88 | 0.97 |
| AVX2, BN254 and BLS12-381, 2^18 | 1.02, 1.01 | 0.97, 0.97 |
| The same with five copies | 1.02, 1.01 | 1.00, 0.96 |

**Wrong guess: that the additions saved would be time saved.** On IFMA and BN254, recoding and listing took 11% of an MSM, where binary digits
take 2%. Loops written for IFMA might have halved that. And each pass reads a third of the points, scattered, which the forward pass waited for
in spite of every prefetch. AVX2 gained about 4%, and split scalars gain nearly as much there, except with copies. A 64-bit value also has twice as many
such digits, so the binary ones would have had to stay beside them.

### What it uncovered

- **The last additions of every batch were never prefetched.** A batch fetches for as many additions as it has, and it has lost about 7% to
  copies and collisions. Now the rest are fetched too. Prefetches that the forward pass issued also seemed to be dropped, since loads stalled in just
  those lanes. The backward pass now issues them all.
- **Wrong guess: that the processor prefetches points that are read in order.** Without our prefetches of them an MSM took 1.25 times as long.
- **Stack frames were aligned to only 16 bytes,** so spilled vectors could straddle cache lines, by the luck of the callers' frames. We noticed when the same 2,376
  instructions of AVX2 took 1.4 times as long in one copy as in the other, and the MSM 1.04 to 1.20 times. With aligned frames it took 0.94 to 1.00, so we take that for the cause. The
  transform and the formulas spill too, so they are aligned as well. We did not time those.

### The adders

Every loop ran at about three instructions a cycle, even with all of its data in the first-level cache. On this processor a 512-bit store, a double-word
shift and a shuffle across lanes each take slots from IFMA. So the floor is nearer 300 cycles for eight additions than 240, and we take about 400.

| Tried | Result |
|---|---|
| The last two products of two groups in lockstep, at five limbs; and sums stored without a detour through the stack | **Kept.** 0.96 to 0.99 on BN254 |
| A ladder at eight limbs too. In the plain loops it spills little | **Kept.** BLS12-381 went from about 0.99 to between 0.93 and 0.97 |
| On AVX2, points prefetched into the first level two vectors ahead | **Kept.** Loading went from 16% of an MSM to 11% on a busy host. On a quiet one it gains nothing |
| The next group's points loaded between the rungs of a ladder | The forward pass was 4 to 12% slower |
| Batches of 1,536; of 2,048 | 1% faster, within the noise; from even to 12% slower, as the host got busier |
| Inversion by a binary GCD in variable time, on limbs of 30 bits | Within a tenth of `ruint`, as the earlier sketch was. Inversion is still 7% of an MSM on BN254 |
| On AVX2, one vector at a time and not two; or each pass in blocks of 64 additions | About 5% slower in the products; no difference above the noise |

## The ladder limb by limb, and no streaming

*2027-01-10.* MSMs are 79% of a slice on BLS12-381. Eight additions take 1,256 IFMA, which is 182 ns on Zen 5, and a term takes 15.26 additions.
So the floor of an MSM of 2^18 points is 91 ms, and it took 145 at best and 170 to 200 on a busy host.

**Two small changes give as much as a second, streamed MSM did, and they serve every MSM.** The aim was 1.08 times on a slice, and is missed.

- **The ladder, limb by limb.** At eight limbs it held a rung twice, loose and rippled, and spilled about 50 vectors. Now each limb is used as soon as it is rippled.
- **A batch's copies are fetched ahead.** A bucket's first point is only copied, but each copy waited for memory by itself, and then read its own store back. They are now listed, and made in one loop.

On a busy host one MSM varies by a third from one run to the next, and turns resolve about 5%. So the rivals ran **on one core at the same time,** each on a thread
of its own, and these are ratios of their CPU times. The quartiles then lie within 1 or 2%. Every sum was checked. The core was Zen 5's, with 2^18 random scalars.

| Times as fast as `7d0ced82` | BLS12-381, 15 copies | No copies | BN254, 15 copies | In turns, five processes |
|---|---|---|---|---|
| The ladder alone, in turns | 1.03 (0.95 to 1.12) | 1.06 (1.00 to 1.17) | the same code | |
| **The ladder and the copies** | **1.05, 1.06, 1.06** | **1.06, 1.09** | **1.03, 1.04** | 1.06 to 1.11 |
| Those, and [overlapped passes](attempts/overlapped-passes.patch) | 1.03, 1.04 | 1.05 | 0.98 | 1.02 to 1.07 |
| The ladder, and [a streamed MSM](attempts/streamed-and-sorted.patch) | 1.06, 1.06 | cannot | not built | 1.03 to 1.09 |
| The first two, with batches of 1,536 | 1.00 | 1.04 | 1.02 | |

BN254's column is the copies' gain by itself, since five limbs keep the old ladder. The first patch applies to `8d0b342f`, and the second to `7d0ced82`.

Whole slices of 2^18 rows then shared a core in the same way, as two processes of the example `share`. Those ratios vary more, by about 3%.

| A slice, times as fast, in separate runs | |
|---|---|
| Payments on BLS12-381, with copies | 1.04, 1.05, 0.99 |
| The same with no copies, as a stand-in has | 1.07 |
| `random` on BLS12-381 | 1.03, 1.04 |
| `random` on BN254 | 1.00, 0.99, 1.04; and 0.97 in a build that was incremental |

**The streamed MSM** has no scheduler. It reads a transposed key in order, starts each bucket from a known point, and puts aside the terms whose bucket is busy.
One pass ends a batch and begins the next. In turns it had measured 1.12 (1.03 to 1.30), and the ladder alone 1.05. But it needs a second form of the key, serves only dense scalars on all copies,
and lacks threads, equal points and a bound on what it puts aside. It never has to copy a first point, and that was probably much of its lead.

**Overlapped passes** keep the streamed MSM's single pass, under today's scheduler. An addition to a bucket of the batch before goes last, and spares return two batches later.
That serves threads, any copies and equal points with no new case, and it gave the right sums on every skew that we tried. **Wrong guess: that the forward pass waits for its loads, and that
the other pass's products would hide them.** Each step's share of the samples is its share of the instructions, loads or not. The sibling hyperthread takes half of the slots for dispatch, so time follows the instructions.
Sorting out the late additions only adds some. We could not repeat the race on a quiet host with IFMA, nor with an MSM on every core, where streaming might do better.
Key generation did gain 1.05 to 1.09 from that loop, and the sums of sets 1.13 to 1.29.

What is left is flat: the adder has 2,700 instructions for its 1,256 IFMA, inversions are 5% of an MSM, and the scheduler 3%. The second patch also has the sorted MSM
with Eisenstein digits, which measured 1.05 (0.91 to 1.32) with the ladder.

## Rejected: sorting by bucket

With the points sorted by bucket, a sum can stay in one SIMD lane from its first term to its last. Nothing is stored or loaded again in
between, so eight additions take about 750 vector operations instead of 892. We built it for every backend (`db73283`), and removed it.

| Time against the unsorted MSM | 2^16 | 2^17 | 2^18 | 2^19 | 2^18 with five shifted copies | 2^18, BLS12-381 |
|---|---|---|---|---|---|---|
| Points prefetched eight at a time | | 0.92 | 1.00 | 1.05, 1.18 | 1.12 | 1.05 |
| Two at a time, spread over all the loops | 0.90 | 0.91 | 0.93 | 0.96, 1.01, 1.04 | 1.12, 1.14 | 1.00 |

**Wrong guess: that prefetching would hide the random reads.** It does while the points fit in the third-level cache. Beyond that
a quarter of the loops' time was spent in the prefetches themselves. Sorting also took 12% of an MSM, where scheduling the
additions without sorting takes 9%. Sorting may win on a processor that can wait for more reads at once.

## Rejected: one MSM for many slices

*2027-01-05.* We timed the kernel alone, with windows of at most 17 bits, on a shared AMD EPYC guest with IFMA. Each figure is the best of three.

| Points | 2^18: one slice | 2^21: eight | 2^23: 32 |
|---|---|---|---|
| ns a point, on two occasions | 357, 375 | 275, 300 | 267, 261 |

An Emerald Rapids core took 508, 421 at 2^22, and 401 at 2^24. MSMs are about 63% of a slice, so that is 1.1 to 1.2 times on the whole, and less
against shifted keys. We did not build it:

- A task would take as long as all its slices' MSMs, and cannot be interrupted or shared. A slow worker would then hold a round for its
  whole share, against P7.
- A reply would cover a set of slices, which no other worker holds all the keys of. Finding a wrong one would mean redoing the set slice by slice.
- Each slice's scalars would have to be in memory at once: three more columns a slice in round 3, just where memory is shortest.
