# A worker that serves several sets of keys

*2027-01-08.*

**Small sets of keys stay warm beside the first, and the pool keeps columns of every length.** A small set's batch then takes 1.19 times less CPU.
The first set's rows are proven no faster, so the aim of 1.3 times the speed of `0ae5b47` is [still missed](many-cores.md).

## The problem

This is the busy time of a real worker of eight Zen 5 cores, which served sixteen rollups whose batches were all full.

| The adder | Scheduling additions | NTTs | The kernel zeroing pages | Formulas | Inversions | Making shifted copies |
|---|---|---|---|---|---|---|
| 52% | 8% | 9% | **6.6%** | 5% | 3% | 2.5% |

Fifteen of the rollups had cold keys. They are a quarter of the work or more, but their keys take a tenth of the largest rollup's memory, since rollups of one shape share them.

**Wrong guess: that page faults did not matter.** On an Emerald Rapids guest, a like mix spent 0.2% on zeroing pages. We did not trace the real worker's faults.
By count, most come from the pool: each new column of 2 MiB freed a spare one of 8 MiB, which is about 5 GiB in a slot.

## What each change gains by itself

All on BLS12-381, on that Emerald Rapids guest, with a load of 80 to 120. A figure is the median CPU time of five batches.

| Change | Measured | Before | After |
|---|---|---|---|
| The first set of each SRS is warm, if it fits | a second queue of four slices of 2^16 rows of payments; old and new on one core at the same time, three times | 3.0, 3.8, 3.7 s | 2.6, 3.2, 2.9 s |
| The pool frees other lengths only beyond its bound | samples in the kernel's zeroing, of about 70,000, with `random` at 2^18 and 2^16 rows; one run | 176 | 19 |
| | the peak of memory in that run, with a budget of 14,000 MiB | 1,391 MiB | 2,136 MiB |
| A key that comes late takes the room for five copies from other keys' sums | not timed | | |
| Copies leave room for a batch of every warm set at once | not timed | | |

The price is that the first set has up to a third less room for its copies. By count, eight copies leave 2.4% more additions than fifteen, at 2^18 rows.

## A batch's CPU time

A worker's report carried all that its process had used since the last one. Batches that overlapped were charged for each other: one that takes 1,720 s showed 270 to 960.
Now the process's time is shared evenly among the tasks that are running. A thread's own clock would miss the idle threads that help its task.

## The forecast

On 32 of those Zen 5 machines, setup forecast 6.9 s for a lone full batch of 745 slices of 2^18 rows, which took 7.9 s. That is 13% short, so the model stays.
A row took 8.8 µs there, 12.4 in cold slices of 2^16 rows, and 14.9 at 2^15. The model has only 1.10 and 1.16 times for those sizes. Fit that term again once warm ones have been timed.

## Not built

| Idea | By count or profile |
|---|---|
| Hiding the adder's waits for memory | On the Xeon no instruction has 1% of its loop's samples. Time follows the instructions. |
| Fewer products in the low quotient's formulas | 0.4% of a slice |
| One MSM for all of a cold wire's sums, in place of two | 0.7% of a cold slice, for one more column |
| Keeping stand-ins' keys and caches between batches | about 1%, and only while a zone is lost |
| Making copies while a worker waits for a challenge | Only a worker that is never idle gains. Such a worker still makes no copies. |

Scheduling additions takes twice the share on Zen 5 that it does on the Xeon, and is now furthest from its floor. That needs a profile of instructions there.
