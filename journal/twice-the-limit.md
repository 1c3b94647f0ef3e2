# Towards twice the limit

*2027-01-10.*

**The aim of twice the limit is missed. On 72 machines of Zen 4, a calm full batch waits 5.5 s from its seal, where `f2d7d8c3` waits 5.7 s and the limit is 2.3 s. That gain is within the hosts' noise.**
The one large gain is after the coordinators' loss of power, from 10.8 s to 5.9 s. The other batches' work has left the wait, but idle cores have taken most of its place.

## Before: `f2d7d8c3` on 72 machines

An independent test ran the sixteen rollups, with every batch full, on 72 virtual machines of eight Zen 5 cores in three zones.
[The count of multiplications](where-the-time-goes.md#the-limit) gives 690 core-seconds after the seal at 0.138 ns each. Those machines took 0.174 ns with every core busy. With the smaller rollups that are sealed beside the largest, that is 1,090 core-seconds:
a limit of **1.9 s** on three zones, and **2.8 s** on two. The cores were over 90% busy, so each needs less to do.

Calm, the largest rollup's full batch waited **5.0 s** from its seal, as the mean of six.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.19 | 0.35 | 0.55 | 0.56 | 0.22 |
| Product | 0.56 | 1.52 | 1.69 | 1.78 | 1.80 | 0.64 |
| Quotient | 1.80 | 3.69 | 3.79 | 3.87 | 3.89 | 1.69 |
| Values | 3.89 | 3.98 | 4.01 | 4.06 | 4.11 | 0.04 |
| Opening | 4.11 | 4.72 | 4.81 | 4.93 | 4.96 | 0.54 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 64 | 53 | 27 | 9 | 1 | 9 |
| Product | 72 | 56 | 43 | 0 | 0 | 0 |
| Quotient | 72 | 84 | 16 | 0 | 0 | 0 |
| Values | 72 | 34 | 65 | 0 | 0 | 1 |
| Opening | 72 | 77 | 22 | 0 | 0 | 1 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 49.6 | 6.5 | 0.0 | 5.9 | 38.0 | 0.5 | 0.0 | 0.1 |
| Product | 90.1 | 3.0 | 0.0 | 4.0 | 2.8 | 0.2 | 0.0 | 0.3 |
| Quotient | 93.2 | 2.3 | 0.0 | 3.2 | 1.3 | 0.2 | 0.0 | 0.4 |
| Values | 85.7 | 3.1 | 0.0 | 5.2 | 6.0 | 0.2 | 0.1 | 0.1 |
| Opening | 88.7 | 3.4 | 0.0 | 3.9 | 4.0 | 0.2 | 0.0 | 0.4 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 35 | 89 | 140 | 4 |
| Product | 33 | 22 | 156 | 0 |
| Quotient | 97 | -1 | 54 | 1 |
| Values | 8 | 1 | 41 | 0 |
| Opening | 104 | 0 | 23 | 0 |

With a zone cut off it waited **7.0 s**, as the mean of three.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.26 | 0.47 | 0.61 | 0.62 | 0.25 |
| Product | 0.62 | 2.33 | 2.50 | 2.52 | 2.53 | 0.92 |
| Quotient | 2.53 | 5.43 | 5.52 | 5.59 | 5.60 | 2.65 |
| Values | 5.60 | 5.73 | 5.79 | 5.84 | 5.88 | 0.05 |
| Opening | 5.88 | 6.78 | 6.85 | 6.91 | 6.93 | 0.80 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 45 | 49 | 31 | 12 | 2 | 6 |
| Product | 48 | 49 | 51 | 0 | 0 | 0 |
| Quotient | 48 | 88 | 12 | 0 | 0 | 0 |
| Values | 48 | 28 | 72 | 0 | 0 | 0 |
| Opening | 48 | 81 | 18 | 0 | 0 | 0 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 62.2 | 7.7 | 0.0 | 4.4 | 25.6 | 0.6 | 0.0 | 0.1 |
| Product | 93.6 | 3.3 | 0.0 | 1.9 | 1.2 | 0.3 | 0.0 | 0.2 |
| Quotient | 95.2 | 2.6 | 0.0 | 1.4 | 0.7 | 0.3 | 0.0 | 0.4 |
| Values | 89.6 | 5.8 | 0.0 | 1.6 | 3.0 | 0.1 | 0.1 | 0.4 |
| Opening | 93.1 | 3.3 | 0.0 | 1.7 | 1.8 | 0.2 | 0.0 | 0.6 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 28 | 65 | 172 | 24 |
| Product | -11 | -5 | 200 | 0 |
| Quotient | 58 | 23 | 51 | 0 |
| Values | -2 | 13 | 67 | 0 |
| Opening | 79 | 7 | 18 | 0 |

## The questions that one machine cannot answer

1. **On 24 workers, with a third of the load:** why do shifted copies gain nothing on a real fleet, and do the changes that the simulator favours hold on real machines? Each worker then has as many slices as in the target, and one machine of 32 cores holds only four such workers.
2. **On 72 workers:** how far are the old program and the new from the limit, on the same machines and in turns: calm, through the loss of a zone, after a loss of power, and on modest disks? Only the target's fleet has its bodies, its keys and its tails.

The first question took two short runs, whose answers are on [the scheduler's page](sealed-work-first.md#on-real-processes) and [the kernels'](busy-cores.md).

## After: the old program and the new, in turns

All 72 workers were Zen 4, with 8 cores and 32 GiB, in three zones about 2 ms apart. Each zone had a coordinator with a member. A multiplication took 0.341 ns with every core busy, against 0.174 on Zen 5.
So every rollup had 60% of its payments, and the largest had 788 slices. By the same count **the limit is 2.3 s, and 3.5 s on two zones.** The keys were test keys, and one more queue sent a tiny batch twice a second.

The turns were `f2d7d8c3`, `07ff99f9`, `f2d7d8c3` and `07ff99f9`, each with a new ledger and under six minutes of full batches. Later commits mend bugs, in the gathering of workers and the client's spares among others, and have not run on a fleet.
The benchmark verified each of the 705 proofs that it had when its turn was ended, and the frozen verifier accepted 24, one from each fault of each turn and one calm. The benchmark counted no refusal, and each of the 2,684 tiny batches that got an id has its proof.
[The figures](../bench/results/figures.md#against-the-last-release-in-turns) have the table of waits.

| Aim | Scaled to these machines | The new program | |
|---|---|---|---|
| Calm | 4.6 s | 5.3 and 5.6 | missed |
| On two zones | 7.0 s | 7.5 and 7.9 | missed |
| The batch that meets a cut | 8.5 s | 8.7 and 8.5; one-way, 7.2 and 7.5 | missed. The old program took 7.8 and 7.6 for the whole cut |
| From the start of every coordinator | 6.1 s | 5.8 and 5.9 | met when scaled. It is not under 5 s |
| From the start of every worker | 6.1 s | 9.9 and 11.1 | missed, and no better |
| Modest disks | 1 s over calm | at most 0.3 s over | met, but see below |
| No smaller rollup's worst wait grows by over a tenth | | the twelve smallest: from 7.0 s to 8.8 | **broken after the losses of power.** We have not found why. The three others' fell from 15.5 s to 11.5 |

- **The slow disks did not stop the old program here,** though they had at the full load. The cap was 12 MiB/s and 300 operations a second, and then 150, for bodies that were 60% as large. So this run shows no gain from [fewer syncs](one-log/syncs.md). Only a model of such a disk does.
- **Each fault struck once in each turn.** The whole cut was 0.9 s worse with the new program both times, once in the opening's round and once in the quotient's. The one-way cut was better both times. Two samples cannot tell either from noise.
- The workers' most memory was 25,670 MiB against 27,133, and their most bytes for a proof 23.9 kB against 23.8.
- A loss of power left the workers' keys in the kernel's cache, and the one-way cut struck a zone without the leader.

### Calm, with `f2d7d8c3`

The six calm batches of the first turn.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.40 | 0.57 | 0.72 | 0.77 | 0.19 |
| Product | 0.77 | 1.69 | 1.91 | 2.01 | 2.03 | 0.70 |
| Quotient | 2.03 | 4.01 | 4.18 | 4.37 | 4.40 | 1.70 |
| Values | 4.40 | 4.51 | 4.55 | 4.60 | 4.65 | 0.05 |
| Opening | 4.65 | 5.30 | 5.45 | 5.62 | 5.66 | 0.55 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 44 | 29 | 30 | 13 | 2 | 26 |
| Product | 72 | 60 | 37 | 1 | 0 | 2 |
| Quotient | 72 | 79 | 20 | 0 | 0 | 0 |
| Values | 72 | 35 | 49 | 10 | 1 | 6 |
| Opening | 72 | 69 | 27 | 2 | 0 | 3 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 42.9 | 3.6 | 0.0 | 4.1 | 49.4 | 0.2 | 0.0 | 0.2 |
| Product | 89.0 | 1.9 | 0.0 | 3.0 | 6.2 | 0.1 | 0.0 | 0.1 |
| Quotient | 94.2 | 1.5 | 0.0 | 2.4 | 2.0 | 0.1 | 0.0 | 0.1 |
| Values | 72.7 | 1.8 | 0.0 | 3.8 | 21.6 | 0.1 | 0.0 | 0.0 |
| Opening | 87.3 | 1.8 | 0.0 | 3.1 | 7.8 | 0.1 | 0.0 | 0.2 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 90 | 50 | 168 | 18 |
| Product | 38 | 86 | 153 | 10 |
| Quotient | 98 | 62 | 70 | 4 |
| Values | 22 | -1 | 43 | 7 |
| Opening | 95 | 53 | 60 | 7 |

### Calm, with `07ff99f9`

The same batches of the second turn.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.24 | 0.51 | 0.65 | 0.71 | 0.20 |
| Product | 0.71 | 1.57 | 1.74 | 1.81 | 1.82 | 0.70 |
| Quotient | 1.82 | 3.73 | 3.91 | 4.01 | 4.03 | 1.75 |
| Values | 4.03 | 4.10 | 4.14 | 4.18 | 4.19 | 0.06 |
| Opening | 4.19 | 4.76 | 4.88 | 5.24 | 5.27 | 0.56 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 48 | 34 | 41 | 6 | 1 | 18 |
| Product | 72 | 67 | 26 | 0 | 1 | 6 |
| Quotient | 72 | 83 | 8 | 1 | 1 | 8 |
| Values | 72 | 51 | 0 | 18 | 1 | 30 |
| Opening | 72 | 79 | 1 | 3 | 1 | 16 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 56.1 | 4.1 | 0.0 | 5.3 | 34.5 | 0.2 | 0.0 | 0.3 |
| Product | 84.3 | 1.7 | 0.0 | 3.7 | 10.3 | 0.0 | 0.0 | 0.5 |
| Quotient | 84.9 | 1.1 | 0.0 | 3.0 | 10.9 | 0.0 | 0.0 | 0.2 |
| Values | 33.2 | 1.4 | 0.0 | 5.4 | 60.0 | 0.0 | 0.1 | 0.1 |
| Opening | 75.2 | 1.9 | 0.0 | 3.7 | 19.2 | 0.0 | 0.0 | 0.1 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 13 | 188 | 142 | 7 |
| Product | 60 | 72 | 70 | 27 |
| Quotient | 51 | 104 | 52 | 33 |
| Values | 38 | -10 | 2 | 21 |
| Opening | 185 | 1 | 1 | 33 |

### On two zones, with `07ff99f9`

Three batches of that turn.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.39 | 0.61 | 0.65 | 0.66 | 0.23 |
| Product | 0.66 | 2.35 | 2.59 | 2.65 | 2.66 | 0.99 |
| Quotient | 2.66 | 5.54 | 5.75 | 5.86 | 5.87 | 2.34 |
| Values | 5.87 | 6.04 | 6.11 | 6.17 | 6.18 | 0.05 |
| Opening | 6.18 | 7.19 | 7.33 | 7.51 | 7.53 | 0.66 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 39 | 35 | 49 | 6 | 1 | 9 |
| Product | 48 | 50 | 38 | 0 | 1 | 11 |
| Quotient | 48 | 75 | 13 | 0 | 0 | 12 |
| Values | 48 | 20 | 66 | 0 | 0 | 14 |
| Opening | 48 | 57 | 21 | 0 | 0 | 22 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 72.4 | 6.4 | 0.0 | 5.4 | 15.8 | 0.3 | 0.0 | 0.3 |
| Product | 81.4 | 4.7 | 0.1 | 2.8 | 11.1 | 0.1 | 0.0 | 1.1 |
| Quotient | 87.4 | 4.3 | 0.0 | 2.4 | 5.9 | 0.1 | 0.0 | 0.3 |
| Values | 85.2 | 3.5 | 0.0 | 3.8 | 7.4 | 0.2 | 0.0 | 0.0 |
| Opening | 80.7 | 2.9 | 0.0 | 3.5 | 12.8 | 0.1 | 0.0 | 0.6 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | -46 | 216 | 98 | 5 |
| Product | -33 | 112 | 221 | 28 |
| Quotient | -21 | 230 | 31 | -8 |
| Values | 18 | -4 | 81 | 0 |
| Opening | 219 | -54 | 47 | 0 |

## What each change gained by itself

No single change was timed on the fleet, since each is smaller than its noise. The pages have each one's own figure.

| Change | Gain | Measured |
|---|---|---|
| [Early work waits, open batches stay at home, and two smaller rules](sealed-work-first.md) | 0.38 s with the tiny batches, and 0.07 s without | in the simulator |
| [The adder, and quicker shifted copies](busy-cores.md) | an MSM 1.06 times on Emerald Rapids, and 1.02 on Zen 4 | with eight busy cores |
| [Checking the circuit at a start](cold-start.md) | 2.8 s to 0.12 s | on one core |
| [A client that notices a dead connection](bugs/client-sat-on-a-dead-connection.md) | with the quicker start, 5 s after the coordinators' loss of power | on the fleet, but not apart |
| [A mirror's syncs](one-log/syncs.md), and [a member's](one-log/members-store.md) | from 23 for a tiny batch to about 10, and from 90 for 12 MB to 18 | counted on real processes |

## What stands in the way

| Of a calm wait of 5.3 s | Seconds | Shown by |
|---|---|---|
| The batch's own work, with no idle core | 3.3 | The last column of the first table. The limit for that batch alone is 1.85 s. [No MSM could be dropped or thinned](busy-cores.md), and an adder with a fifth fewer multiplications was no quicker |
| The smaller rollups' sealed batches | about 0.8 | The workers' shares. Putting them last [makes them wait two thirds longer](sealed-work-first.md#what-stands-in-the-way) |
| Tails, idle cores and the leader's turns | about 1.2 | Each long round ends 0.2 to 0.5 s after its median worker. In two openings, one machine's last task took 1.0 and 1.6 s, where others took 0.3 s. The hosts stole 3 to 8% of the cores |

**A wrong guess:** that taking the open batches' 0.6 s out of the wait would shorten it by as much. Other batches' share of the quotient's round fell from 20% to 8%, and of the opening's from 27% to 1%. But much of that work had filled gaps, and the cores' idle time there rose from 2% and 8% to 11% and 19%.

After the workers' loss of power, a batch has its witnesses to build again, no shifted copies, and the smaller rollups beside it. Its opening alone took 2.2 s in place of 0.9, with either program, and we have not found why.
