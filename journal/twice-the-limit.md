# Towards twice the limit

*2027-01-10.*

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
