# Idle threads help the tasks that are running

*2027-01-08.*

**A worker's threads are one work-stealing pool. Each runs a task of its own, and helps the others when it has none.** In the simulator,
64 machines of eight cores then wait 1.05 to 1.10 times the balanced time, with 14 slices each or more. The arithmetic is hardly cheaper than it was.

Times are of BLS12-381 and `--circuit random`, on an Emerald Rapids guest of 32 cores with a load of 60 to 300. Eight threads got about two cores there,
so **the figures are CPU times, and no gain in a real wait was measured.**

## The problem

A task got its threads when it began, and kept them. That cost time in three ways.

- A round's last tasks each ran on one thread, while the others stood idle. On 64 real machines of eight cores, on BN254, the wait was 1.29 times the balanced time
  with 14 slices each, and 1.17 times with 56.
- Assignments come one at a time. The first could take all eight cores for a witness, and the rest waited for it.
- The forecast took sharing to be free, so a lone worker of eight threads was given one slice of 2^23 rows.

**Wrong guess: that eight threads were only three times as fast as one.** That figure was of payments on BN254, on a busy host. Before the load rose,
the old code proved one slice of 2^18 rows in 0.73 to 0.75 s. Slices side by side took 4.4 s of CPU each, so that is about six times.

## The options

| | |
|---|---|
| Tasks as jobs of one rayon pool | A thread that waits for a part of one task may pick up the whole of another. |
| A scheduler of our own for parallel loops | Exact accounts of time, but `unsafe`, and every loop is written anew. |
| Idle threads poll the pool | They spin, or wake late. |
| **An idle thread waits for a job in a second pool** | Rayon then has it steal in its own pool, and sleep when there is nothing. NTTs, formulas and scans needed no change. |

Three things go with that.

- **An MSM invites helpers while it runs,** and only while a thread is idle (`kernels/src/msm/sharing.rs`).
- **A free core starts no task while a more urgent one could use it.** Otherwise a small urgent batch would get one core of eight.
- **A task is charged an even share of the cores** (`worker/src/crew.rs`). The leader forecasts a machine as its pace over its cores, and that stays true.

## What each change gains

| Change | Measured | Before | After |
|---|---|---|---|
| One pool, with every thread busy | CPU s for 8 slices of 2^16 on 4 threads, old and new at the same time | 11.7, 10.9, 11.0, 11.2 | 11.6, 10.9, 11.3, 11.4 |
| | a worker of one thread, a slice of 2^17, on BN254 and BLS12-381 | 1.6 and 2.7 | 1.6 and 2.7 |
| Threads share a set of buckets by *bands* | CPU ms of an MSM of 2^18 with 15 copies on 8 threads, IFMA | 483, 403 | 471, 404 |
| | the same with AVX2 | 1,203 | 1,175 |
| | its best time by the clock, ms | 180 | 151 |
| Windows of 20 bits, for slices of 2^20 rows or more without AVX-512 | CPU ms of an MSM with AVX2, best and median of three | 3,949, 4,200 | 3,712, 3,782 |
| All copies against none, which is not new | CPU ms of MSMs of 2^19 and 2^20, eight side by side | 823, 1,444 | 761, 1,327 |

For 16 slices of 2^15 rows, one worker of eight threads took 11.0 to 11.6 s of CPU, and eight workers of one 11.7 to 11.8.

With all its copies an MSM has one set of buckets. Eight threads that each fold the whole set do 17% more additions. With a band each they
all read every digit, which we counted as 4%. On one thread, eight bands measured 7 to 10%. So the bands' gain is within this host's noise.

The simulator's wait over the balanced time, on 64 steady machines of eight cores, in three batches. It takes eight threads to be 5.3 times as fast as one.

| Slices for each machine | 7 | 9 | 14 | 28 | 56 |
|---|---|---|---|---|---|
| Simulated | 1.09 to 1.11 | 1.15 | 1.09 to 1.10 | 1.07 | 1.05 |
| The forecast of `tutti size` | 1.15 | 1.13 | 1.09 | 1.05 | 1.03 |

## On a machine of its own

`tutti bench --circuit random --curve bls12-381 --batches 2`, on 32 AMD EPYC cores with AVX2 and no AVX-512, before [pairs](pairs.md). Old (`7610865e`) and new (`3eb6ae56`) took turns.
The table has each run's median wait in seconds. In the runs with a star the host withheld CPU. Batches came every 15 s, or 6 s for one slice, so each wait over that includes some queueing.

| | Old | New |
|---|---|---|
| 2^22 rows on one worker of 8 threads, in the shape that each picks | 30.2, 24.8, 48.5* | 27.7, 31.5*, 21.7 |
| 16 slices of 2^18 rows on one worker of 8 threads | 32.8, 26.2, 49.7* | 28.4, 34.9*, 22.8 |
| The same on eight workers of one | 30.2, 26.2, 44.8* | 25.7, 45.7*, 22.8 |
| One slice on 8 threads | 1.68, 1.50, 2.56* | 1.53, 3.04*, 1.41 |
| One slice on one thread, as CPU time | 9.9, 10.7, 10.9* | 9.8, 13.5*, 10.2 |

The new code is about 1.1 times as fast, which is inside the spread, and **misses the target of 1.25.** One worker took 1.11 and 1.00 times as long as eight, against a target of 1.02.
Eight threads are 6.4 and 7.2 times as fast as one, but the old code already gave 5.9 and 7.2.

## Memory and the shape

By the budget's own count, a worker of eight cores and 32 GiB keeps all 15 copies up to 2^19 rows a thread. At 2^20, a real one gave 11 of its 16 keys eight copies,
and the rest 15. Payments would get five to eight. In slices of 2^19 rows, eight copies leave 1.2% more additions than 15, and five 2.5%. So we left the budget alone.

The forecast has two new terms: 8% less with all copies, and 5% more for each doubling of the threads that share a slice. Both come from the MSMs' times above.
A lone worker now gets a slice or two for each thread, and `tutti size` shows the memory that the copies take. The large fleets that we tried keep their shapes,
which the limit on bytes decides.

## What gained nothing

| | |
|---|---|
| Windows of 19 or 20 bits with IFMA, eight MSMs side by side | 826 and 819 ms against 761 at 2^19; 1,345 against 1,327 at 2^20 |
| Those in bands of 2^16 or 2^17 buckets, to stay in the cache | 1,523 ms against 1,425 |
| Windows of 17 bits in two or four bands, on one thread | 383 and 397 ms against 366 |
| Making copies while busy (not built) | They cost 13 MSMs and save less than one in a batch. A worker that is never idle is behind already. |

## What is left

With every thread busy and no copies, a slice of 2^18 rows takes 4.4 s here.

| Share of the CPU | | Times its floor |
|---|---|---|
| 63% | the adder | 1.4: about 40 million additions, at 399 ns for eight |
| 10% | NTTs | about 2 |
| 7% | formulas | about 2 |
| 6% | scheduling additions, and digits | |
| 4% | the adder's inversions | |
| 3% | the witness | |

So a slice is about 1.8 times the floor of its vector arithmetic, which is 2.4 s. Only the adder, or one MSM for several slices, can gain another tenth.
