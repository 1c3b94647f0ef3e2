# Where the time goes

*2027-01-10.*

**A calm full batch of `rollup` waits 4.6 s from its seal on 72 machines, which is 3.8 times the limit. Beside fifteen full rollups it waits 6.2 s, and with a zone gone up to 11.9 s.**
[A later run](target-run.md) has the present figures. The machines are busy, so the cure is less work for each. The long tail is a tenth of the wait, and neither the disk nor the network shows.

## The questions that one machine cannot answer

A full batch of `rollup` has 1,266 slices of 2^18 rows. One machine of 32 cores would take two minutes for it, and would show no tail between machines.

1. On the target's 72 machines, how far is a full batch's wait from the limit? In each round, when have half, 90% and all of the machines ended, what were they doing, and why were the last ones last?
2. Do the new ledger's members, the resumed uploads and the quicker takeover hold on a real network, with bodies of 40 MB, through the loss of the leader's zone?

The smallest cluster that answers the first is the target's own: a smaller fleet has fewer machines to wait for. The scenario is cut from twenty minutes to six.

## The run

One run, at `d09cc4b6`. That commit has `rollup`, resumed uploads and the quicker takeover. It lacks [the scheduler's changes for the tail](tail.md).
There were 72 virtual machines of 8 Zen 5 cores with IFMA and 32 GiB, in three zones 2 ms apart. Each zone had a coordinator with a member of the archive. Traffic went through tunnels that used the machines' own cores, and each worker logged each task.

Every batch from the 36th second on was full. Five spot machines were replaced, one worker was slow for 30 s, and the leader was killed a second after a seal.
From 241 s the leader's zone sent with 200 ms of delay, 5% loss and 20 Mbit/s, and from 272 s to 332 s it was cut off. Those times are observed, and are 2 to 3 s later than the scenario's. [The record](../bench/results/72-hosts) has the scenario and each batch, but not the nodes' 540 MB of logs.
The benchmark verified all 196 timed proofs, and nothing was refused. The frozen verifier was given six of them, of the three full sizes, and accepted all.
[`bench/breakdown.py`](../bench/hosts/README.md#where-the-time-goes) made the tables.

| Seconds from the seal | Batches | Typical | Slowest |
|---|---|---|---|
| All sixteen queues. The slowest 1% is two batches, of 11.4 and 11.9 s | 192 | 3.4 | 11.9 |
| The largest rollup, full and alone | 4 | 4.6 | 5.0 |
| That rollup beside the others, with churn, a slow worker and a killed leader | 17 | 6.3 | 7.2 |
| The batch that the killed leader was proving | 1 | 6.1 | |
| While the leader's zone was slow | 3 | 10.0 | 10.1 |
| While that zone was cut off | 5 | 11.3 | 11.9 |
| After that zone was back | 3 | 6.7 | 8.5 |
| The largest rollup's first two, at most a tenth full | 2 | 2.6 | 2.7 |
| The fifteen smaller rollups | 162 | | 6.6 |

A full batch cost 3,210 to 3,350 core-seconds when alone. `payments` cost 6,442 on 128 such machines, so that is 1.97 times less, on other hosts and another day.

## The limit

The work after the seal is that of 745 hash slices, 459 plain ones and 62 that wait for the seal. One quiet Zen 5 core took at best 0.94, 0.95 and 1.67 s for such slices of `payments`, which have as many rows. That makes 1,240 core-seconds.
By a count of IFMA instructions at two a cycle, a slice's floor is 0.555 of its best time. So the multipliers need 690 core-seconds.

| A full batch alone, on 576 cores | Seconds | Over the limit |
|---|---|---|
| **The limit:** every multiplier always busy | 1.2 | 1 |
| Today's kernels, at a quiet core's best pace | 2.2 | 1.8 |
| The cores' measured time in the program, with no idle core | about 3.3 | 2.7 |
| The workers' measured time with a task running | 3.6 | 3.0 |
| **The wait** | 4.6 | 3.8 |

## A full batch alone

The mean of the last three batches. The first, which took 5.0 s, spent half a second more in the wires' round. The last column of the first table counts a worker as busy while it has any task. Shares are in percent.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.21 | 0.32 | 0.47 | 0.48 | 0.30 |
| Product | 0.48 | 1.11 | 1.25 | 1.35 | 1.36 | 0.72 |
| Quotient | 1.36 | 3.36 | 3.47 | 3.57 | 3.58 | 1.95 |
| Values | 3.58 | 3.64 | 3.65 | 3.69 | 3.71 | 0.05 |
| Opening | 3.71 | 4.31 | 4.42 | 4.53 | 4.54 | 0.61 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 68 | 80 | 0 | 10 | 3 | 8 |
| Product | 72 | 91 | 0 | 1 | 1 | 8 |
| Quotient | 72 | 92 | 0 | 0 | 2 | 6 |
| Values | 72 | 69 | 0 | 8 | 0 | 23 |
| Opening | 72 | 85 | 0 | 1 | 1 | 13 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 52.1 | 4.4 | 0.0 | 4.7 | 38.8 | 0.4 | 0.0 | 0.2 |
| Product | 81.5 | 1.5 | 0.0 | 2.2 | 14.7 | 0.0 | 0.0 | 0.2 |
| Quotient | 84.8 | 1.4 | 0.0 | 1.7 | 12.1 | 0.0 | 0.0 | 0.2 |
| Values | 35.1 | 2.5 | 0.0 | 3.9 | 58.5 | 0.0 | 0.1 | 0.0 |
| Opening | 76.7 | 1.5 | 0.0 | 1.8 | 20.0 | 0.0 | 0.0 | 0.2 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 133 | 4 | 0 | 36 |
| Product | 119 | 71 | 0 | 9 |
| Quotient | 164 | -2 | 0 | 38 |
| Values | 23 | -6 | 0 | 12 |
| Opening | 123 | 15 | 0 | 31 |

The long tails, from the 90% to the last, add up to 0.50 s. The last machines were last mostly because they were slower, since the hosts differ. Only in the product's round did they also have more work. The leader's five turns take 0.06 s.

## Beside fifteen full rollups

The mean of five batches before any fault.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 0.29 | 0.42 | 0.71 | 0.76 | 0.31 |
| Product | 0.76 | 1.76 | 2.01 | 2.17 | 2.21 | 0.73 |
| Quotient | 2.21 | 4.61 | 4.80 | 4.93 | 4.95 | 1.97 |
| Values | 4.95 | 5.01 | 5.04 | 5.09 | 5.11 | 0.06 |
| Opening | 5.11 | 5.87 | 6.01 | 6.12 | 6.13 | 0.68 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 68 | 60 | 21 | 10 | 2 | 7 |
| Product | 72 | 58 | 41 | 0 | 0 | 0 |
| Quotient | 72 | 76 | 20 | 0 | 0 | 3 |
| Values | 72 | 62 | 4 | 7 | 4 | 23 |
| Opening | 72 | 78 | 21 | 1 | 0 | 0 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 59.6 | 6.5 | 0.0 | 6.2 | 27.8 | 0.4 | 0.0 | 0.3 |
| Product | 91.3 | 2.8 | 0.0 | 3.7 | 2.1 | 0.2 | 0.0 | 0.2 |
| Quotient | 89.8 | 2.0 | 0.0 | 2.6 | 5.5 | 0.2 | 0.0 | 0.3 |
| Values | 33.8 | 2.2 | 0.0 | 4.6 | 59.4 | 0.2 | 0.1 | 0.0 |
| Opening | 86.8 | 3.7 | 0.0 | 4.1 | 5.4 | 0.2 | 0.0 | 1.1 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 123 | 68 | 110 | -2 |
| Product | 51 | 33 | 247 | 1 |
| Quotient | 67 | 55 | 138 | 6 |
| Values | 23 | -2 | 15 | 15 |
| Opening | 123 | -3 | 85 | 4 |

The smaller rollups take 1.5 s of the fleet in each slot, and pass the largest. The long tails add up to 0.74 s.

## With a zone cut off

The mean of four batches, on 47 workers.

| Seconds from the seal | Began | Half had ended | 90% | The last | Next round | With no idle core and no other batch |
|---|---|---|---|---|---|---|
| Wires | 0.00 | 2.32 | 2.72 | 3.06 | 3.08 | 1.60 |
| Product | 3.08 | 4.83 | 5.05 | 5.17 | 5.18 | 1.41 |
| Quotient | 5.18 | 9.28 | 9.50 | 9.60 | 9.62 | 3.59 |
| Values | 9.62 | 9.70 | 9.73 | 9.75 | 9.78 | 0.08 |
| Opening | 9.78 | 11.06 | 11.29 | 11.39 | 11.41 | 1.03 |

| Workers' time up to the 90% | Workers | This batch | Other batches | Idle, before its first task | Idle, between its tasks | Idle, waiting for other machines |
|---|---|---|---|---|---|---|
| Wires | 47 | 54 | 45 | 0 | 0 | 0 |
| Product | 47 | 70 | 29 | 0 | 0 | 1 |
| Quotient | 47 | 84 | 15 | 0 | 0 | 1 |
| Values | 47 | 71 | 3 | 6 | 5 | 16 |
| Opening | 47 | 73 | 26 | 0 | 0 | 1 |

| Cores' time up to the 90% | Program | Kernel | Disk | Stolen | Idle | Received, MB/s | Sent, MB/s | Disk busy |
|---|---|---|---|---|---|---|---|---|
| Wires | 92.1 | 4.6 | 0.0 | 2.0 | 1.3 | 2.2 | 0.0 | 0.4 |
| Product | 93.6 | 3.7 | 0.0 | 1.7 | 1.0 | 1.9 | 0.0 | 0.2 |
| Quotient | 92.2 | 3.8 | 0.0 | 1.7 | 2.2 | 2.0 | 0.0 | 0.3 |
| Values | 51.7 | 6.5 | 0.0 | 2.5 | 39.3 | 2.0 | 0.1 | 0.0 |
| Opening | 90.6 | 4.6 | 0.0 | 1.9 | 2.9 | 2.1 | 0.0 | 0.4 |

| Milliseconds by which the last tenth trailed the median worker | A slower machine | More work | More of other batches | A late start or a gap |
|---|---|---|---|---|
| Wires | 22 | 450 | 114 | 0 |
| Product | 2 | 215 | 80 | 0 |
| Quotient | 226 | -136 | 110 | 1 |
| Values | 15 | 2 | 12 | 13 |
| Opening | 54 | -9 | 227 | 5 |

The cores are 98% busy. A slot costs about 4,300 of the 4,500 core-seconds that 47 workers have in 12 s. So each batch does only 5 to 29% of its work before its seal, in place of 40%, and the rest lengthens the wires' round to 3 s.
The workers also fetched the lost zone's keys, at 2 MB/s each.

While the zone was only slow, the leader kept its workers. They then held the rounds by late starts: the last tenth began the wires 0.43 s late, and the values' round took 0.8 s in place of 0.15.

## The takeover

A standby led 0.2 s after the leader was killed, and 0.7 s after the leader's zone turned slow. It had already split every large batch and the open upload. No other change of leader happened.
On 128 machines the slow zone had held the lead for about 4 s.

## What stands in the way

| | Seconds of a calm 4.6 | Measured by | What would remove it |
|---|---|---|---|
| A busy fleet's cores are 1.5 times slower than a quiet one | 1.1 | The program's time against the best pace. 2% is stolen outright | Whole physical cores. Time one such machine before any more tuning |
| The kernels, over the multipliers' floor | 1.0 | [The MSM's page](msm.md) | About 1.05 times was found, and the streamed MSM gave no more |
| Idle cores | 1.3 | 12 to 20% in the long rounds, and 39% in the first | Levelling, which has since gained 0.3 s in the simulator. Finer tasks for the 62 late slices |

With a zone gone, only less work helps, or keeping the early work early. By estimate, a slot that is a tenth cheaper would keep the early work early.

**A wrong guess:** we expected the change of leader to set the worst wait again. The batch that met it waited 10.1 s, and the worst came six slots later, from load alone.
