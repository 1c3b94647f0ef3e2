# One scheduler for 1,000 machines and 1,000 queues

*2027-01-10.*

**The scheduler's work now follows the batches in hand and their own workers. In the simulator it takes a quarter of a core, but the real leader can still stall at that load.** The load is 400,000 payments of `rollup` every 12 s beside 120 smaller rollups, on 1,000 machines of 8 cores:

    tutti-simulator slots --workers 1000 --rollups 121 --payments 400000 --faults zone --before-peak 1

| Simulated | Before | Now |
|---|---|---|
| The scheduler's own time in a calm slot of 12 s, by the clock of a busy host | 6.3 s | 3.0 s |
| The largest rollup's mean wait, calm | 5.8 s | 5.3 s |
| Its worst wait when the leader's zone is lost, seed 0 | 16.5 s | 8.9 s |
| The same with three further seeds | not run | 11.5, 10.3 and 8.2 s |
| The other rollups' worst wait | 9.6 s | 4.6 s with seed 0, and 7.4 s at worst |

Those runs were made before replies were forwarded to the standbys. **With forwarding, the two worst seeds take 7.9 s and 9.9 s,** which leaves no margin.

The leader's processor is charged as on 72 machines, and its link has 10 Gbit/s, of which inputs get a quarter. The charge for a tick still counts every slice in memory, though a tick now plans only a few batches. So the simulated leader is slower than the real one.

## The roofline

A slot has 250,000 events, nearly all of them reports. Each touches a tag's table, a run, a slice and a worker, which are four or five misses of the cache: about 0.5 µs, or 0.13 s a slot. The orders are about as much again.

## What cost what

| Was | Cost | Is |
|---|---|---|
| A report was matched against every batch, and every batch was searched for effects | batches, for each report | a worker's *shares* are kept in the order of urgency, and queues are indexed by job and by name |
| A plan forecast every worker, and each forecast added up every more urgent batch | batches² × workers | a forecast is made when it is first needed, and a share keeps its cost until it changes |
| Each change of the order went to every worker | workers × batches, in bytes | a worker hears of its own batches, and only when their order changes |
| Each batch's end updated every placement | all slices of all keys | only that batch's keys, and only its lane is evened out |
| Each queue's demand, and its counts of workers, looked at every worker | queues × workers, five times a second | one census, one pass for each SRS, and a sample of 32 workers for the effects of memory |
| Every queue's batch started at once | batches × slices, before the first proof | a batch waits while eight batches, and eight slices for each core, are ahead of it |

The first four were measured only together. With 60 seals at once on 16 workers and a slow leader, the last brought the first proofs from 13.9 s to 8.6 s.

A worker that fetches keys still hears of every batch. Its reports of keys are budgeted by the batch, and a worker with no runs would take the fleet for idle, and report each key by itself.

## Lanes

Queues that shared keys shared homes: 24 rollups of 95 slices all started on the same 95 machines of 1,000. Each queue now has a *lane* of homes, until each worker has four, and a key has two holders for each lane, until each worker holds three.
Twenty queues of four slices on 80 workers wait 1.6 s on average, against 3.9 s. On 72 machines lanes change nothing (8.68 s against 8.67 s), since the largest rollup's slices even the load out.

| Not built | Why |
|---|---|
| Several homes for each slice, and the planner takes the least busy | an open batch's forecast sees only the more urgent batches, so all would choose alike |
| One even load over all lanes | a lane could then have two slices on one worker and none on the next, which doubles a lone batch's first round |

## Overload

Three queues reserve twice what six workers can prove (`tests/overload`).

| | Before | Now |
|---|---|---|
| Seconds for each batch, against 5.5 to 6.3 one at a time | not measured | 5.3 to 6.1 |
| A background batch | in a real run, waited until the load stopped | waits 31 to 37 s, or four of its cadences |
| Hints that ended before a place was free | 107 of 143 | 1 of 118 |
| The hinted time, over the time until a place was free | 0.85 | 1.9 |

A hint went by the quickest recent proof, so that no client would come late. But a full backlog keeps the workers busy however late its client is. It now goes by the second slowest, and by the work in hand, since the recent proofs do not show an overload that has just begun.
Without the work in hand, or with only the part of it that is ahead of the queue's batch, an eighth of the hints stayed too short. A larger margin did not help those.

A background queue gets a due time once some batch with a due time has been late for a whole cadence. Plain ageing was not built: on a sound fleet, a long background batch would then make the others late.

## The wanted workers

Sixteen rollups that 18 machines keep within their deadlines wanted 47 on a fleet of 24.

| Added in turn | Wanted |
|---|---|
| Deadlines count only for the queues whose seals coincide, going by each one's last seal | 34 |
| A first guess, from another queue's tiny batch, is forgotten once it is measured | 29, read from a trace |
| Half the margin is for imbalance, which a many-core machine's measured time already holds | 27 |

On the 18 machines it is 25, since fewer idle cores help at a loss. That is still 1.4 times the least fleet, which has no slack at all. `queue add` still assumes that all queues seal together, and `for_cadence` no longer counts deadlines.

**The aim of a quarter is still missed.** The load's work alone is that of 17.6 machines. A trace of the number's parts, at the peak of `slots --circuit payments --faults none --load 0.1875 --slowness 1.1`:

| Machines | The largest batch, by its measured cost | For the cadences, with a margin of 14% | For the deadlines | Wanted |
|---|---|---|---|---|
| 18 | 170 to 192 machine-seconds | 20.7 to 23.4 | 16 to 18 | 24 |
| 22 | 190 to 193 | 23.2 to 23.6 | 17 to 18 | 24 |
| 24 | 197 to 205 | 23.6 to 24.7 | 18 to 19 | 25 |

Deadlines no longer decide. A fleet with room lets idle cores help at a loss, which raises the measured cost by up to a fifth. The margin comes on top, and the number keeps its peak.
By these figures a margin of 3% would still give 23 on 24 machines, and would leave a full fleet no slack, so the margin stays. The cure is to measure only tasks that ran on one core, which a worker's report does not yet show.

## The sixteen rollups on 72 machines

With a zone gone, the cores spend about 95% of the largest batch's wait on sealed batches, over a quarter of it on the small ones. So little is left in idle time, and the gain is in what may wait.
Each pair is the largest rollup's worst wait, as the mean and the worst of twelve seeds. The slower cores stand for the real run, which was 98% busy.

| Added in turn | Usual cores | 1.12 times as slow |
|---|---|---|
| All of the above | 8.64, 9.71 | 12.38, 16.98 |
| Open batches go by their expected seal, and are crowded while none is sealed | 8.42, 9.51 | 11.75, 17.48 |
| A small batch that has time *yields* to a tight one, and presses on nobody | 8.36, 9.09 | 11.39, 16.06 |
| Crowding by load begins at 97%, and not 105% | 8.46, 9.09 | 10.81, 13.37 |

On twenty seeds that nothing was tuned on (`slots --faults zone --from 2000 --seeds 20`), without forwarded replies:

| | Before | Now |
|---|---|---|
| Usual cores | 8.90, 10.64; two seeds pass 10 s | **8.51, 9.90; none does** |
| Slower cores | 11.95, 14.51; eight seeds pass 12 s | 11.09, 14.22; three do |
| The other rollups' worst, with usual and slower cores | 7.6 and 7.8 | 7.5 and 8.6 |

Two first tries failed. A batch that had yielded still counted as pressing, which made the large one crowded, and cost it 0.45 s. And batches yielded to one that was late anyway, which took their own waits to 12 s.

## The real leader, with hollow workers

`tutti-hollow --threads 4`, with workers of 8 cores. **The host's 32 cores had a load of 170 to 300,** so the waits say nothing, and workers that looked late raised the CPU. Each row is the median of one to five trials, in seconds of CPU for one batch of each queue.

| Workers | Slices | Queues that send | Leader | Its scheduler's thread | Peak MiB |
|---|---|---|---|---|---|
| 20 | 512 | 1 | 0.24 | 0.09 | 54 |
| 200 | 512 | 1 | 0.16 | 0.04 | 58 |
| 2,000 | 512 | 1 | 0.49 | 0.11 | 95 |
| 200 | 64 | 1 | 0.07 | 0.01 | 50 |
| 200 | 640 | 1 | 0.22 | 0.05 | 65 |
| 200 | 6,400 | 1 | 1.28 | 0.45 | 182 |
| 200 | 2 | 10 | 0.30 | 0.01 | 52 |
| 200 | 2 | 100 | 3.61 | 0.05 | 72 |
| 200 | 2 | 1,000, [after later changes](many-queues.md#a-thousand-seals-at-once) | 31.6 | 1.17 | 181 |
| 1,000 | 1,024 | 1 | 0.68 | 0.15 | 86 |
| 1,000 | 1,024 | 1, beside 999 idle ones whose status is read without pause | 0.76 | 0.20 | 101 |

A slice costs the leader 0.2 ms, a third of it on the scheduler's thread, and 20 KiB. A worker costs 20 KiB too. At that rate the provider's 14,000 slices take the scheduler's thread about 1 s a slot. Plans for a new round run on other threads, and are not in that column.

At a load of 64, with 12 threads for the fleet, a lone batch of 4,096 slices on 1,000 workers waited 1.25 s, and 1.35 s beside those idle queues: 8% more, from one run of five trials each.
On [a quiet machine](many-queues.md#timings), in three runs, that batch waited 0.93 to 0.97 s alone, and 0.93 to 0.95 s beside them.

**The provider's whole load stalled the real leader.** `--threads 12 --workers 1000 --slices 10304 --small-queues 44 --idle-queues 76 --msm-ms 180` did not end in 60 s, nor in 120 s with `--body-mb 250`.
The hollow fleet was not at fault: in the stall it used a tenth of a core, and the scheduler's thread nearly a whole one.

A tick waits behind the reports that came before it. But each new round of any batch also plans every batch that is due, and that plan takes the lock ahead of the inbox. With 45 batches, such plans made over 99% of the moves.
They took a worker with unread reports for late, and one whose reports had just been read for free. Each move brought late replies, and each of those searched all the batch's workers, which put the leader further behind. One tick waited for 6 s.

Two changes were made. A plan makes no move of choice while the tick is overdue by more than its gap. And the table of assignments knows each slice's workers, so a late reply needs no search.
Each cell has two trials, at a load of 120 to 160 and the lowest priority, so the waits are rough. The arithmetic alone takes 4.3 s.

| | Wait, s | Moves to a stand-in | Scheduler's thread, s | Whole leader, s |
|---|---|---|---|---|
| Before | no end in 20 s, nor in 60 s | | | 44 in 60 s |
| Only no search | 15.0, 12.2 | 46,059, 31,894 | 3.1, 2.3 | 25.0, 19.9 |
| Only no moves while reports lie unread | 10.0, 10.4 | 1,715, 709 | 1.4, 1.3 | 9.4, 8.8 |
| **Both** | 8.2, 7.8 | 1,390, 1,422 | 1.5, 1.4 | 10.5, 10.7 |
| Both, with `--body-mb 250`, whose saving took 7 to 8 s | 9.8, 13.5 | 909, 774 | 1.8, 1.7 | 14.9, 14.5 |

The leader still falls behind on that host: ticks came up to 1.1 s late, and 3.4 s with the large body. Meanwhile only ticks relieve a worker that is really slow.

**The scheduler takes about a sixth of a core, or less, for that load, against an aim of a third.** In two profiles of four loads each, its thread took 0.7 and 0.9 s a load. Its functions took 0.3 and 0.4 s more on other threads,
or about twice that with their allocations and copies. Its largest function, the lookup of a report's tag, had a fifth of its thread in a third profile. The links and the combiner each cost more than the scheduler.
Those runs had a load of 170 to 385, and their waits of 8 to 15 s say nothing. At a load of 70 the waits were 5.2, 7.4, 6.4 and 5.8 s, and the scheduler's thread took 1.2 to 1.4 s.
**Ticks still came late there: twenty by over 0.1 s, and the worst by 0.86 s.** `--log-level debug` shows each. How much of that is the host's is not known.

The target (`slots --faults zone --from 2000 --seeds 20`) is no worse: 7.95, 8.87 before, and 7.95, 8.51 after.
An earlier try at skipping the search changed a run of `slots`, though it should have changed no order. The likely reason is that the search also cleared every share's cached cost.

**The next limit is each batch's fixed cost outside the scheduler:** [a thousand batches at once](many-queues.md#a-thousand-seals-at-once) now end, and take 32 core-seconds. After that come many sets of keys, since each new set sends the whole list to every worker, and many SRSs, each of which has a placement as wide as the fleet.
