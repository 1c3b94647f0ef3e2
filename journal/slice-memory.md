# A slice's memory

## The problem
A column is one scalar a row: 64 MiB at 2^21 rows, 8 MiB at 2^18, 2 MiB at 2^16. One prover must serve all of these:

| Budget | Columns | For |
|---|---|---|
| 3,200 MiB at 2^18 | 399 | 7 slices, or 28 |
| 3,200 MiB at 2^19 | 199 | 14 slices |
| 3,200 MiB at 2^21 | 49 | two slices |
| 2 GiB at 2^21 | 31 | one slice |
| 64 MiB at 2^16 | 29, after the process's own | two slices |

The fixed columns on their cosets are 28. [docs/quotient.md](../docs/quotient.md) has the table of what is held and what is cached.

## What is not stored
Wires, selectors and permutation columns are looked up in each pass: from the witness, from a table of distinct gates, and from two
small tables whose product is a label. That is 28 bytes a row where 13 columns would be 416. An MSM's digits and summed points borrow
columns from the same pool as everything else.

## The plan follows the load
Up to a6db99d the budget was split once, by `--slices-in-memory`. Every run that might come took its room from the caches for good,
and each had a column more for an MSM that was put aside. At 38 runs of 2^18 those columns no longer fitted, and the plan fell back
to the one for a tight budget: no cached `S`, one half-done quotient at a time, and no page touched ahead. So a slice cost more on a
loaded worker. We had suspected the processor's caches, or page faults.

Now the plan is a function of the slices that are expected and the runs that are alive, and is made again when either changes.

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
| 28 slices at a6db99d, with room for 38 | 2,513 | 2,187 |

So the load now costs 1.00 to 1.01 times, where it cost 1.06 to 1.11 here, and 1.26 on real machines. We did not find the rest of that
1.26. For 14 slices of 2^19, one such round gave 4,093 ms against 4,350.

## The first batch
A new worker's first batch seemed to take half as much CPU again. That was an error of accounting: a worker reported all its CPU since it began.
At a6db99d, with 7 slices of 2^18, that was 8.6 s before any batch: 4.7 s deriving 28 test keys, 3.5 s touching pages for the first
time, and 0.4 s filling caches. A batch that comes early does wait for that work.

A virtual machine that reports its free pages to its host pays for them again: a first touch of huge pages took 0.2 to 3.2 ms for each
MiB, against 0.12 for a second. So columns are pooled, and the prover touches them before the first batch. Witnesses and keys are not pooled. By those rates
that costs 0.3 to 1.3% of a slice for a witness, and at most 3% for a stand-in's key.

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
in for another, and can still pass its budget. The workers of `tutti up` share one copy of the program, so it adds 32 MiB to each one's share.

With payments at 2^16 rows and `--memory 162`, through `keys add` and a switch to 2^15 rows, the peak resident size fell from 184
to 142 MiB. Making keys added 1.5 MiB, where it had added 4. No fleet has run it.
The slack takes 104 MiB of 3,200. The real batch on BLS12-381 had fitted on 128 such machines with 11 MiB to spare, and `setup` now warns of that fleet.
