# Sealed work first

*2027-01-10.*

**In the simulator, four changes to the scheduler take the largest rollup's calm wait from 5.19 s to 4.81 s, and its wait on two zones from 7.5 s to 7.3 s. The aims were 3.8 s and 5.6 s, and are missed.**
Most of that gain needs a queue of tiny batches beside the rollups, as [the measured run](twice-the-limit.md) had. Without one, the wait falls only from 4.78 s to 4.71 s.
What is left is work, and 0.6 s of it is the smaller rollups'.

## The simulator

We read the logs of each task from 24 real workers, and added this to `slots` for the circuit `rollup`. Its runs of `payments` are as they were.

| | Is modelled as |
|---|---|
| Shifted copies | An MSM takes 1.15 times as long without them. A new home makes them only while it has no task, in the time of 20 MSMs |
| Help | On `n` cores an MSM is `n^0.9` times as quick, a transform `n^0.67`, and a witness `n^0.1`. All had been `n^0.8` |
| A stand-in | It first takes 0.15 MSMs to read its key, on one core |
| Clients | They name their ids, and fill a batch at 18 rates in turn, as `tutti bench` does |
| Syncs | A save takes up to 0.2 s more. The disks' queues are not modelled |
| `--trickle` | One more queue sends a tiny batch twice a second |

    tutti-simulator slots --faults none --trickle --slowness 0.95 --from 7000 --seeds 8

| The scheduler of `f2d7d8c3` | Real | Simulated | With no trickle |
|---|---|---|---|
| The wait, s | 5.0 | 5.19 | 4.78 |
| Its rounds | 0.56, 1.24, 2.09, 0.22, 0.85 | 0.32, 1.34, 2.35, 0.18, 0.89 | 0.31, 1.24, 2.27, 0.08, 0.79 |
| Open batches' core-seconds in it | 350 | 389 | 140 |
| Slices that began on another worker than before | a third | 32% | 31% |
| Witnesses that were built again | 24% | 16% | 19% |

The real wires' round is still 0.2 s longer than the simulator's. Two guesses about the causes were wrong.

- **That early work always took so much.** The tiny batches were beyond their queue's reservation, so one nearly always waited behind the largest batch, and made it [crowded](tail.md). A crowded batch keeps no core from early work.
- **That the homes were dealt again.** They mostly stay. Levelling judged the workers by the slices that had come so far, and moved new slices in the plan that first gave them out, which no log shows.
  On the 24 workers, 7% of the slices from 40 to 200 changed workers between two batches, and 55% of the later ones. Levelling begins once a worker has more slices than cores.

## What each change gains by itself

Each figure is the largest rollup's mean wait, as the mean and the worst of eight seeds that nothing was tuned on. Differences under 0.1 s are noise.

| Turned on | With the trickle | With none | What else it does |
|---|---|---|---|
| nothing | 5.19, 5.35 | 4.78, 4.87 | |
| Early work is [postponed](../docs/internals/scheduling.md#open-batches) | 4.88, 5.03 | 4.75, 4.83 | Open batches take 28 core-seconds of the wait, and not 389 |
| An open batch is not levelled | 5.04, 5.18 | 4.79, 4.96 | 7% of the slices begin elsewhere, and 6% of the MSMs lack copies, and not 24% |
| A batch has its due time from the seal, and not from the save | 5.03, 5.22 | 4.86, 4.96 | With saves of up to 2 s, the three medium rollups' worst wait fell from 3.75 s to 3.23 s, on the tuning seeds |
| A stand-in's start is forecast at one core's speed | 5.11, 5.25 | 4.83, 5.00 | 11% of the witnesses are built again, and not 16% |
| **All four** | **4.81, 4.91** | **4.71, 4.84** | |

| With the trickle, in seconds | Before | Now |
|---|---|---|
| Calm: the medium rollups' worst wait, and the small ones' | 3.80, 2.45 | 3.79, 2.02 |
| The batch that meets the cut of the leader's zone, 0.5 to 3 s after its seal (`--faults cut`), and the worst seed | 8.21, 8.71 | 8.11, 8.61 |
| The four batches that follow it | 7.53 | 7.31 |
| The medium rollups' worst wait in that run, and the small ones' | 5.00, 5.94 | 4.70, 5.55 |
| The most KB from a worker, calm and in that run | 24.1, 32.0 | 23.2, 30.9 |
| 121 rollups on 1,000 machines, with one seed and no trickle | 5.18 | 4.89 |
| 3,556 slices on 512 workers of one core, sent whole | 11.41 | 11.41 |
| 4,096 slices on 72 machines, sent whole and as they fill (`leaving`) | 3.43, 2.97 | 3.42, 2.95 |

## On real processes

| The largest rollup's calm batch of 313 slices, on 24 machines of Zen 4 with the trickle | `f2d7d8c3` | `98a68f89` |
|---|---|---|
| Open batches' core-seconds in its wait | 194 to 331 | 0 to 2 |
| Slices that began on another worker than before | 67 to 101 | 6 to 30 |
| Witnesses that were built again | 45 to 69 | 33 to 56 |
| Its wait, s | 5.8 to 7.3 | 5.5 to 5.9 |

Those are six batches of one run each. The hosts differed, and the later program had quicker kernels too, so the waits do not give the scheduler's gain.
On one crowded machine, with three workers of four threads and 117 slices, 48 to 62 slices changed workers between batches before, and 3 to 7 do now. The waits there were noise.

## What stands in the way

| Core-seconds of a calm wait of 4.71 s | | In seconds of 576 cores |
|---|---|---|
| The batch's own work, of which about a tenth is repeated, lacks copies or is lost in helping | 1,933 | 3.36 |
| The smaller rollups' sealed batches | 490 | 0.85 |
| Open batches | 17 | 0.03 |
| Idle: the leader's turns, the publication, the wires' round and the tails | 271 | 0.47 |

- **The smaller rollups.** If they never pass the largest, they fill its gaps, and it waits 0.62 s less. But the medium ones then wait 5.15 s in place of 3.14 s. They now end only a second before the largest, so no order lets them end after it within a tenth of their wait.
- **The tails.** A stolen slice needs its input, its key and its witness before any core can help, which takes about 0.1 s. So each long round ends at least that much after its median worker.
- **The wires' round** is a chain: the last inputs, a witness of 90 ms on one core, and three MSMs. The late slices are spread already, and the medium rollups share their cores. A witness that used several cores would shorten it.
- **A lost zone.** The new leader gives out work about 0.55 s after the cut, of which 0.37 s is the ledger's wait before a takeover. The rest of that batch's wait is work: two zones' cores, a third of the slices without copies, and their witnesses again.

## What failed

These ran on the tuning seeds, at `--slowness 0.9`, where the wait was about 4.3 s.

| Tried | Result |
|---|---|
| A tiny batch does not make a large one crowded | 0.2 s less with the trickle, but nothing beside postponing, and the tiny batches waited twice as long |
| [No passing while the large batch's round has under 0.2 s left](attempts/no-passing-at-a-rounds-end.patch) | At most 0.05 s less, and the medium rollups waited 0.4 to 0.9 s longer |
| [No passing in a short first round](attempts/no-passing-in-a-short-first-round.patch), on the later seeds | The wires' round fell from 0.37 s to 0.22 s, and the later rounds grew by nearly as much. The small rollups' worst wait rose from 1.76 s to 2.31 s. It may gain more on real machines: there, late slices are stolen from behind the medium rollups, and then end the round |
| [Homes follow the pace of eight batches, and move only for a third of a slice more](attempts/lasting-pace-for-homes.patch) | A fifth as many moves of homes, but the homes were less even: 0.05 s more |
| Homes count only the work after the seal, or the other rollups' homes too | Nothing |
| Levelling an open batch with a margin of 50% | The same as not levelling it, even with a machine at a fifth of its speed |
| Levelling a sealed batch less, or not at all | Nothing |
| Keener levelling, at a lower price | 0.08 s more, and up to 26% of the witnesses built again |
| A higher price for stealing | A quarter fewer stand-ins, and the same wait |
| Stealing three slices at once; task by task in every batch; forecasts by the usual pace | Nothing, or 0.05 s more |
| Small batches are never crowded | They end 0.8 s sooner, and the largest 1 s later |

## A test that measured noise

`a_batch_that_comes_all_at_its_seal_waits_like_a_whole_upload` compared the medians of nine seeds within 5%, and failed after these changes, at 10.47 s against 9.76. Ten such sets of nine gave 9.54 to 10.36 s for whole uploads,
and 9.51 to 10.47 s for late ones. The means of all 90 were 9.99 and 10.00 s. So the test now takes the median of 90 seeds, the first nine among them, and allows 3%.
