# A slice's memory

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A slice under way must keep only four columns. All else is a cache with a worth, in NTTs saved for each column, and one budget
evicts the least worthy.** So one prover serves budgets from 64 MiB to many GiB, and several circuits at once. The price is
recomputing: at the load of one of 64 machines, in 3,200 MiB, a batch takes 1.1 times the CPU that it does with every cache. A
*run* below is one worker's part in one slice of one batch.

Below, *the real batch* is 40,000 payments in 2^30 rows, and a *stand-in* is a worker that takes over some of a slice.

## The problem

A column is one scalar a row: 64 MiB at 2^21 rows, 8 MiB at 2^18, 2 MiB at 2^16. One prover must serve all of these:

| Budget | Columns | For |
|---|---|---|
| 3,200 MiB at 2^18 | 399 | 7 slices, or 28 |
| 3,200 MiB at 2^19 | 199 | 14 slices |
| 3,200 MiB at 2^21 | 49 | two slices |
| 2 GiB at 2^21 | 31 | one slice |
| 64 MiB at 2^16 | 29, after the process's own | two slices |

The fixed columns on their cosets are 28. [docs/internals/quotient.md](../docs/internals/quotient.md) has the table of what is held and what is cached.

## What is not stored

Wires, selectors and permutation columns are looked up in each pass: from the witness, from a table of distinct gates, and from two
small tables whose product is a label. That is 28 bytes a row where 13 columns would be 416. An MSM's digits and summed points borrow
columns from the same pool as everything else.

## Four columns a slice

*2027-01-05.* One of 64 machines has 57 slices of 2^18 rows, and only 43 fitted in 3,200 MiB. It lost all its caches, and rebuilt evicted slices
in each round. Now a run needs [only its witness and `z`](quotient.md#residues-in-place-of-pieces), and 96 fit. One budget must also
serve several circuits, on both curves.

| Option | Outcome |
|---|---|
| Extend [the earlier plan](#rejected-a-plan-that-follows-the-load), which was made again whenever a run began or ended | It would have to know every circuit, and that a run's wires and its residues take the same room at different times. |
| Spill to disk | Five columns a slice would write about 2 TiB a day on each machine, to save 6%. |
| **Give each cache a worth, in NTTs saved for each column, and evict the least** | Chosen. The budget knows only sizes and worths. Equal worth never evicts, so slices that take turns do not push each other out. |

Two things made the plain rule wrong. A shared cache counts once for each run that is *alive*, or an idle circuit would keep its caches for ever.
And the room for what one task hands to the next counts once for each run of its thread, or kept quotients would crowd it out.

All on one shared AMD EPYC guest with IFMA, on BN254, with every proof verified. First, 627 payments on one core:

| | Budget | CPU s, for each batch |
|---|---|---|
| a real worker before this change (`12fda12`), beside the next row | 3,200 MiB | 98.3 |
| a real worker with this change alone | 3,200 MiB | 69.3: **1.42 times as fast**, in one pair |
| the `share` example, with the new layouts and no shifted keys | 2,150 MiB | 70.7, 70.4 |
| | 3,094 MiB, which is the prover's part of 3,200 | 63.6, 62.8: **1.07 times** the next row |
| | 12,000 MiB, so every cache | 60.1, 58.6 |

In these, old and new shared one core at the same time:

| CPU s, for each batch | Before | After | |
|---|---|---|---|
| 77 payments, IFMA | 8.43, 8.73, 8.83 | 8.14, 8.51, 8.60 | 1.03: **short of 1.1** |
| 77 payments, AVX2 | 32.6, 30.1 | 32.3, 28.7 | 1.01, 1.05: **short** |
| eight slices: 88 payments before, and 90 with plain slices after | 11.45, 9.42, 9.40 | 10.0, 8.90, 8.43 | 1.17, 1.08, 1.14 for a payment |
| one slice of 2^21 rows in 2,042 MiB, this change alone | 12.7, 12.3 | 12.2, 11.9 | but the peak rose from 1,896 MiB to 2,025 |
| two slices of 2^16 rows in 59 MiB, likewise; the sum of eight batches | 6.67 | 6.79 | 2% slower, with the same peak |

A circuit of just 77 payments has no plain slice, so it shows little of what the layouts gain. On a guest without IFMA, where the two ran on
separate cores, it took 47.1 and 44.9 s before, and 44.6 and 38.3 after. [Later figures](slice-speed.md#against-12fda12) replace these.

**A bug.** Touching pages ahead counted only columns of the circuit's own length, so with two circuits a worker took 182 MiB of a budget
of 151. The pool now counts every length, and frees spare columns of other lengths before it grows.

**A race.** With four threads in their least budget, one run in 25 or so peaked up to 1.5 MiB over it. All four tasks were reading a shared
cache when the last needed room for its result, so evicting the cache freed nothing. Caches must therefore leave room for
every task's result. Our first fix checked that only when a cache was filled, and passed 40 runs, but keys that were loaded later
took the room again. Now a new key or run evicts shared caches until the room is back, and 196 runs peaked at least 3 MiB under the budget.
With the portable kernels, three circuits in turn still pass a budget of 90 MiB by 1%. We have not found why; a worker's slack covers it.

## Caches that queues share

*2027-01-05.* On a fleet, a queue that was not the one kept warm took 6% more CPU. Each of those queues ran payments with a chain id of
its own, and so had templates of its own. By count, that explains it:

| What each batch of such a queue worked out again | Of a share of seven slices |
|---|---|
| its templates' 43 cached columns, which an idle queue loses to the warm one's shifted keys | 3% |
| each slice's own `Sc`, which went with the batch | 2% |
| the sums of its wires' points | 1 to 2% |

A chain id is only in `Qk`, which no cache holds. So caches are now found by a digest of what they are made from, and such queues
have one set between them (`sharing.rs`). The other option was to keep every queue warm. That takes 344 MiB for each at 2^18 rows, which
would come out of the shifted keys. Queues with different circuits still pay. We have not timed several queues since.

## Copies of a key, or sums of its points

*2027-01-05.* Spare memory went first to 16 shifted copies of each key, and then to the sums of the wires' points in each copy. In 3,200 MiB
the sums never got any. But five copies save 13% of an MSM's additions, and sixteen only 17%. So after five copies the sums now share the room.

| Seven slices of 2^18 rows in 3,094 MiB, ms a slice | The three wires | `R1` |
|---|---|---|
| copies first | 134, 154, 132 | 76, 75, 83 |
| **five copies, then both alike** | 113, 112, 106 | 78, 75, 77 |

That is 2% of a slice at most, and on a shared core we could not see it in whole batches. With room for everything the wires take 88 ms.

## A proof in one process

*2027-01-05.* `tutti prove` had no budget, so it filled every slice's caches for a next batch that never came. It also laid out and solved
its slices one at a time. Now they start side by side, in a budget that holds only their quotients. For 111 SHA-256 steps, 8.2 million rows,
the peak fell from 7.0 GB to 4.1. On two cores it takes 11 s to run the steps' wasm, as `circom pack` does for a cluster, and then 20 s to prove,
with both cores 97% busy. Warm workers would take about 13 s: they have their fixed polynomials cached and their pages touched.
The host was too crowded to time six cores.

## The first batch

A new worker's first batch seemed to take half as much CPU again. That was an error of accounting: a worker reported all its CPU
since it began. In [the first prover](baseline.md#old-versions) (`a6db99d`), with 7 slices of 2^18, that was 8.6 s before any
batch: 4.7 s deriving 28 test keys, 3.5 s touching pages for the first time, and 0.4 s filling caches. A batch that comes early
does wait for that work.

A virtual machine that reports its free pages to its host pays for them again: a first touch of huge pages took 0.2 to 3.2 ms for
each MiB, against 0.12 for a second. So columns are pooled, and the prover touches them before the first batch. Witnesses and keys
are not pooled. By those rates that costs 0.3 to 1.3% of a slice for a witness, and at most 3% for a stand-in's key.

## Measured

Peak resident memory of the whole process, payments on BN254. The benchmark's figures include its program and its batches.

| | Budget | Peak |
|---|---|---|
| the benchmark, one 2^21 slice | 2,042 MiB | 1,948 MiB |
| the benchmark, two 2^21 slices | 3,194 MiB | 3,118 MiB |
| the benchmark, 14 slices of 2^19 | 3,194 MiB | 3,186 MiB |
| the benchmark, 28 slices of 2^18 | 3,194 MiB | 3,221 MiB |
| a real worker, two 2^16 slices | 64 MiB | 63.3 MiB, and the program that all workers share |

The last has almost no slack: `random`'s 1,025 gates once tipped it over. A task that is at work when the plan shrinks keeps what it
holds until it ends. The count takes variables, gates and links from the circuit's `Footprint`, and raises them if a layout has more.

## Slack

The budget did not hold. The fault harness saw 167 MiB of anonymous memory with `--memory 162`, and real machines had 3,239 to
3,254 MiB resident with 3,200. Three things were not counted: about 24 MiB of the program's own pages, an error of up to 0.9% in
the prover's count, and making test keys. That took a column of the key's length, which then stayed in the pool even if it was of
another set's length, and a table of up to 17 MiB.

| Option | Why not |
|---|---|
| Shrink the prover's plan while a key is made | It drops caches in the middle of a proof, and frees nothing when runs fill the budget. |
| Set aside enough for any key | The next set's slices may be larger, by an amount that nobody knows when the worker starts. |
| **Make keys in parts, with a table of 3 MiB, and keep a fixed slack** | Chosen. The slack is 38 MiB, 2 for each thread, and 2% of the budget. |

`tutti setup` keeps the large table. A small budget goes to two slices first, and to slack only after that, so a worker of 64 MiB can still stand
in for another, and can still pass its budget. The workers of `tutti up` share one copy of the program, and seldom make keys, so it adds that
slack to each one's share.

With payments at 2^16 rows and `--memory 162`, through `keys add` and a switch to 2^15 rows, the peak resident size fell from 184
to 142 MiB. Making keys added 1.5 MiB, where it had added 4. No fleet has run it. The slack takes 104 MiB of 3,200. The real batch
on BLS12-381 had fitted on 128 such machines with 11 MiB to spare, and `setup` now warns of that fleet.

## Rejected: a plan that follows the load

*2027-01-04.* This is the design that eviction by worth replaced.

In the first prover the budget was split once, by `--slices-in-memory`. Every run that might come took its room from the caches for good,
and each had a column more for an MSM that was put aside. At 38 runs of 2^18 those columns no longer fitted, and the plan fell back
to the one for a tight budget: no cached `S`, one half-done quotient at a time, and no page touched ahead. So a slice cost more on a
loaded worker. We had suspected the processor's caches, or page faults.

So we made the plan a function of the slices that were expected and the runs that were alive. It was made again when either changed.

| Option | Why not |
|---|---|
| Count the columns that runs hold now, and cache in the rest | Runs grow from 1 column to 7 in every batch, so the caches would be dropped and filled in every batch. |
| Evict the least recently used | A worker's slices take turns, which is the worst case for that when each has its own template. |
| Refill caches in idle time | Needless: a task that misses works the polynomial out anyway, and can leave it there. |
| Keep A and B on three cosets for every run between its two quotient tasks | 15 columns a slice with the key, so 14 slices of 2^19 would not fit. They are a cache, and losing them costs 8 NTTs, 4% of a slice. |

CPU a slice, in ms, for payments at 2^18 on BN254. The three processes shared one core at the same time, which is how we got equal
conditions on a crowded Xeon. The second round had a quieter host.

| | First round | Second round |
|---|---|---|
| 7 slices (the mean of four batches) | 2,262 | 2,055 |
| 28 slices | 2,282 | 2,051 |
| 28 slices in the first prover, with room for 38 | 2,513 | 2,187 |

So the load then cost 1.00 to 1.01 times, where it had cost 1.06 to 1.11 here, and 1.26 on real machines. We did not find the rest of that
1.26. For 14 slices of 2^19, one such round gave 4,093 ms against 4,350.

## Each cache

As of 0.2.0. [The manual](../docs/internals/quotient.md#memory) has the rule by which they give way.

| Cache | Columns | For each | NTTs saved |
|---|---|---|---|
| parts that have yet to be committed to | 2 or 3 | task | about 25 |
| coefficients, from one coset to the next | up to 8 | task | 2 or 4 a column |
| `Qa`, `Qb`, `Qc`, `Qm`, `Qa5`, `Qb5`, `Sa`, `Sb`, `Sc` and `L_0` on their cosets | 28 | template | 35 for each run |
| the same on the coset of `α` | 10 | template, in round 5 | 19 for each run |
| all five parts, until `α` is known, and then their sum | 5, then 1 | run | 14, counting the formulas |
| A and B on three cosets, from the high task to the low | 6 | run | 8 |
| `P` on three cosets, likewise | 3 | run | 2.5 |
| C and `z` on three cosets | 6 | run | none, but 8 are done earlier |
| *shifted copies* of a key | 6 to 32 | key | about a tenth of each MSM |

A cache that many runs read counts once for each run that is alive, so an idle circuit's caches give way to a busy one's. The room
for what one task hands to the next counts once for each run that its thread will go through. A cache is filled by the first task that
needs it, which would have had to work it out anyway. Where the fixed polynomials are cached, `M` takes one pass over each coset.
Otherwise it takes several, which need less memory.

Circuits that differ only in `Qk`, as rollups with different chain ids do, have one set of caches between them.

Shifted copies are a key's points times some powers of two. They belong to the key, so circuits with the same keys share them. They take
as long to make as a slice takes to prove. So a worker makes them only while it is idle, for its home slices, and in memory that is free
beside a batch of each warm set with every other cache, and half as many stand-ins again. A key that comes late takes the room for five copies from the sums
of other keys' points, which only the wires use. `tutti size` says how much memory holds them all,
and a worker's debug log says how many each key gets.
