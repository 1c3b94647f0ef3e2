# The MSM

> **History.** The loops that were pipelined by hand are gone, and sorting by bucket has been tried:
> see [fewer-operations.md](fewer-operations.md).

## The problem
MSMs are about two thirds of a slice, so of the wait. [A sketch](kernels.md) had shown the method: Pippenger's buckets
with signed digits, filled with no sorting, by affine additions that share an inversion. At 2^21 that is 15 windows and
32.4 million additions. The sketch reached its best only with generated assembly, and had one curve and one thread.

`ROWS_LOG2=21 cargo bench -p tutti-kernels -- msm` prints the times. The floor is the IFMA that those additions need,
at the rate that the example `msm` of `a6db99d` measured. Both machines below are guests whose sibling hyperthread is someone else's.
The same binary varies by a quarter from one minute to the next, so we timed every batch and compared low percentiles.

## Where it stands
One core, BN254, in ms. A range covers the best times of separate runs.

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

## The scheduler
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
left, with buckets of its own. That also replaced the planning for more threads than windows.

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

## Not built
- **Digits in the Eisenstein integers.** The curve has six cheap automorphisms, not two, so a window could be 1.6 bits
  wider for the same buckets: 7 to 11% fewer additions. We estimate that splitting the scalars and rotating the buckets
  would leave about 4%, for a second digit system that is also worse on small values.
