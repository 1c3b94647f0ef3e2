# A leader for thousands of machines

## The roofline

Written before any change. A slice has 17 reports and 5 orders, and ten of its replies are compressed points.

| Work | Least cost | 4,096 slices on 512 machines | 32,768 on 4,000 | Shared by threads? |
|---|---|---|---|---|
| Bookkeeping | 0.5 µs a report or order: a few cache misses | 45 ms | 0.36 s | no, but reports overlap the arithmetic |
| Of that, orders at the rounds' starts | | 10 ms | 80 ms | no, and workers wait |
| Sockets and TLS, a packet for each report | 5 µs a packet | 0.36 s | 2.9 s | yes |
| The same, with 22 packets for each machine | | 56 ms | 0.44 s | yes |
| Square roots of points | 2 µs each | 80 ms | 0.66 s | yes, and they can overlap |
| `Hy` and the openings: MSMs of 18 points a slice, and 19 NTTs of 8 | 30 µs a slice | 0.12 s | 1 s | yes, but workers wait |

With eight free cores, the wait can come within about 30 ms of the arithmetic for 4,096 slices, and 0.2 s for 32,768.

## The problem

One thread did TLS, decoding and scheduling for every report, searched lists of runs for each, and planned thousands of moves in a calm batch.
Every worker then waited while the combiner decoded a whole round. [Hollow workers](hollow-workers.md) show this on one host.

## Results

**No target was met.** The host's 32 cores had a load of 50 to 200, and a run got two to four of them, for the leader and its fleet together.
So a wait mostly measures that share. Old and new did not run in turns. Each figure is the median of one to three batches, and a range spans separate runs.

| `tutti-hollow` with | Target | Wait, s | Leader's CPU, s | Combining, s | Moves |
|---|---|---|---|---|---|
| `--cores 64` | 0.35 s | 1.0–1.5 → 0.88 | 0.9–1.0 → 0.81 | 0.30 → 0.12 | 570–870 → 296 |
| `--real-workers --workers 8 --cores 1` | 1 s of CPU | | 4.8–13 → 1.9 | 0.80 → 0.19 | 100–690 → **1,087** |
| `--queues 10`; the arithmetic takes 10.4 s | 12 s | 19–21 → 15.4 | 12–15 → 13.6 | 22 → 0.97 | 4,000–7,600 → 2,954 |
| `--slices 32768 --workers 4000` | 2.5 s | 6.6–65 → 5.0–8.2 | 7.1–21 → 7.5–8.1 | 4.2 → 0.41–0.86 | 6,700–88,000 → 142–1,241 |

The old leader raised 32 false alarms in one run of the third row, and 5,842 in one of the fourth. The new one raised none with hollow workers.
The new runs also had a cheaper hollow fleet, on 12 threads in the fourth row, which flatters their waits and their moves.
4,000 workers were ready after 20 to 49 s, against 38 to 66. That includes their handshakes; placement was not timed apart.

In a quieter spell, with a load of 15 to 30 and 12 threads for the fleet, the targets were missed too:

| Row | Wait, s | Leader's CPU, s | Combining, s |
|---|---|---|---|
| first | 0.74 → 0.46, 0.52 | 0.88 → **1.00, 1.24** | 0.17 → 0.04, 0.05 |
| third | 16.6 | 15.9 | 1.6 |
| fourth; ready after 19 s | 4.1 | **11.6** | 0.20 |

So the leader's CPU rises when its threads really run side by side. The single heap explains about a tenth of its CPU at most: see below.

## What each change gains by itself

4,096 slices on 512 machines of 8 cores, with one change turned off at a time, in a build whose holds were at least 2 ms and not yet 4.
The waits, 1.6 to 2.7 s, followed the load and are left out.

| Turned off | Leader's CPU, s | Combining, s | Moves | Bytes from a machine |
|---|---|---|---|---|
| nothing; twice | 1.10, 1.13 | 0.11, 0.11 | 673, 712 | 7,996, 7,851 |
| holding reports, so that they share packets | **1.33** | 0.15 | 725 | **8,925** |
| counting every core's task in a forecast | 1.11 | 0.13 | **1,543** | 8,651 |
| decoding replies as they come, and the openings ahead | 1.04 | **0.19** | 388 | 7,879 |
| the cap of 128 moves a plan | 1.01 | 0.10 | 610 | 7,898 |
| four link threads in place of one | 1.11 | 0.07 | 562 | 7,972 |
| eight combining threads in place of four | 1.08 | 0.10 | 474 | 7,958 |

The last three gain nothing here. The cap bounds a bad plan, which a calm batch of this size does not have, and threads cannot gain without free cores.
Indexed tables alone gained nothing at eight slices a machine, with 1.2 s of CPU. They are for the second row, where they were not measured apart.
Nor were the scheduler's own thread, bundles, or the gap between ticks of 5 µs a slice.

## With workers whose idle cores help

Each target is still missed. The load was 40 to 125.

| Row | Target | Wait, s | Leader's CPU, s |
|---|---|---|---|
| first; two runs | 0.35 s | 0.42, 0.44 | 1.01, 1.16 |
| second; one batch | 1 s of CPU | | 1.38 |
| third; two runs | 12 s | 13.7, 13.5 | 16.6, 16.1 |
| fourth; one batch | 2.5 s | 3.1 | 11.9 |

**The hollow workers had to change.** A sleep was fixed at its task's start, while the agenda kept less urgent tasks back so that idle cores could help.
They now share their cores among the running tasks, as the simulator's do. This corrects the benchmark, and makes the product no faster.
By itself it took the first row from 0.46 s to 0.42 and 0.44.

**Ten queues are slow because the gaps between rounds stay empty.** The log shows the batches in single file, each as slow as a lone one.
[Backfilling](queues.md) stops once a round is forecast to end within the longest task, 132 ms here. With a slice for each core no worker is free before that.
So the fleet idles through each round's tail, its combining and its orders.

| Ten queues, in turns | Wait, s | Times the arithmetic | Moves |
|---|---|---|---|
| sleeps fixed at the start | 14.6, 16.4 | 1.40, 1.57 | 7,040, 12,300 |
| idle cores help | 13.7, 13.5 | 1.32, 1.29 | 5,979, 5,377 |
| the same, and workers ignore `Order::Expect` | 11.7, 11.7 | **1.12, 1.12** | 12,771, 18,166 |

Three more turns ran beside a build, short of cores. The three rows took 16.5 to 17.8, 14.8 to 19.5, and 13.8 to 18.7 s.

The last row was a trial, which led to [the crowded fleet](#with-a-crowded-fleet). Its hollow workers took `Order::Expect(None)` before each choice of a task. That costs the most urgent batch up to a task at each challenge,
which was a quarter of its wait with large slices, and it doubles or triples the moves.

**The single heap stays.** With a heap for each thread, a flood of idle connections took a coordinator to 748 MiB ([the fault harness](fault-harness.md)). Three runs each, in turns, at a load of 100 to 120:

| | Wait, s | Leader's CPU, s | Combining, s |
|---|---|---|---|
| first row, one heap | 0.66–0.72 | 0.81–0.92 | 0.12–0.14 |
| a heap for each thread | 0.63–0.68 | 0.80–0.89 | 0.07–0.08 |
| four queues, one heap | 5.9–6.1 | 5.1–5.4 | 0.26–0.35 |
| a heap for each thread | 5.9–6.0 | 4.7–4.8 | 0.29–0.37 |

At a load of 60, one run of the first row with many heaps took 0.41 s and 0.95 s of CPU.

**Snapshots and timelines** are now copied by the scheduler's thread, within the status's share of its time. No row asks for them, so the gain was not measured.

**The test of `recruiting_tasks` had too few seeds.** It asks for 1.3 times the stand-ins without that cost, and its 20 seeds came to give 1.23.
Ten sets of 20 seeds gave 1.21 to 1.42 before this page's changes, and 1.23 to 1.55 after. All 200 give 1.36 and 1.40, so the test now takes them all.

## On a machine of its own

`tutti-hollow --threads 12`, on 32 AMD EPYC cores. Old (`6adfedaf`) and new (`c513fd6c`) took turns. The new program has the seal's and the ledger's changes too, and its hollow workers' idle cores help.

| Seconds | Old | New | Target |
|---|---|---|---|
| 4,096 slices on 512 × 64 | 0.81, 0.84, 0.90 | 0.47, 0.48, 0.47 | 0.35 |
| Ten queues, over the arithmetic | 1.62, 1.59, 1.62 | 1.26, 1.24, 1.27 | 1.15 |
| 32,768 slices on 4,000 × 8 | 5.3, 5.0, 5.4 | 3.0, 3.2, 3.1 | 2.5 |
| The leader's CPU in that row | 8.0, 7.9, 8.1 | **13.3, 13.4, 13.6** | |
| Added by the leader's death, with 30 MB | 0.69, 0.62, 0.59 | 0.30, 0.29, 0.23 | 0.7 |

No run had a false alarm. The leader waits less, but takes more CPU on more threads. On an idle Xeon, the new program alone took 1.2 s of the leader's CPU
with eight real workers, against a target of 1. There the leader's death added nothing with 248 MB, in one run. From the last byte of a slow upload of 30 MB to its id took 20 to 33 ms, over HTTP, on a lone coordinator with an archive.

## With a crowded fleet

[A crowded fleet](slowest-batches.md) fills every gap, and **ten queues now meet their target of 1.15.** One build ran with the rule off and on, in turns, at a load of 60 to 120.

| Ten queues | Times the arithmetic | Leader's CPU, s | Moves | Kilobytes from a machine |
|---|---|---|---|---|
| off | 1.26, 1.18, 1.24 | 11.1, 10.9, 11.4 | 6,369, 1,687, 2,761 | 72, 70, 72 |
| on | **1.07, 1.07, 1.07** | 12.9, 12.8, 14.2 | 2,053, 2,164, 2,407 | 102, 99, 99 |

On a quiet EPYC, in turns with `ea3bf4f1`, the ratio fell from 1.25, 1.23 and 1.25 to 1.08, 1.07 and 1.07. One batch on 512 machines of 64 cores stayed at 0.42 to 0.47 s.

Why a machine sends two fifths more was not traced. Our guess is that fewer reports share a packet.

**The other rows still miss.** Eight real workers cost the leader 1.2 s, in about equal parts for the scheduler, the links and the rest.
That profile is flat: none of the scheduler's or the links' functions has over 4%.

## Choices

- **The lock stays.** Reports and ticks are nearly all events, and one thread gives them. An actor for the rare events too would make each of them asynchronous, and spare that thread nothing.
- **Reports are held, not merged.** One report for a round would leave the leader blind to a straggler until the round should have ended.
- **The rest after a tick stays** ([slow ticks](slow-ticks.md)): ticks and reports still share a thread. The wait for the links now spans all their threads and the inbox.
- **The status is never stale.** Its copy is made after the request came, so that a client sees its own changes.

## Wrong guesses

- **That batching would cut the leader's CPU severalfold.** It is still 0.2 ms a slice, three times the roofline's sum. The work is now spread, not less.
  At 32,768 slices the scheduler's thread has 26% of it, the links 28%, and the combiner with all else 44%. No function has over 6%; the largest is a lookup of a tag, which misses the cache.
  The scheduler's 1.9 s is five times its floor, and is the next limit.
- **That calm moves came from a slow leader.** Over half came from the forecast, which took seven of a worker's eight running tasks for not begun.
- **That the coordinator's single heap would hold the threads up.** A heap for each thread saves at most a tenth of the CPU.

## What is left

A worker that replies once for a group of slices would divide the reports and the square roots by the group's size. `Hy` and the openings would stay.
Ten calm queues also make twice the moves that they did before idle cores helped and [returning workers took more](bugs/zone-return.md). Which change causes that is not known.
