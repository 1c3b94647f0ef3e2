# Sixteen rollups on separate machines

*2027-01-08.*

## The questions that one machine cannot answer

One machine of 32 cores plays the scenario at a two-hundredth of its load. The largest rollup's real batch has 2,722 slices, whose keys alone take 68 GB, and one proof would take that machine five minutes.

1. On a quarter of the fleet, with a quarter of the load: what does a payment cost when every core of a worker is busy and its memory is full? What is the wait from the seal, calm and with a zone that is really slow and then cut off?
2. On the whole fleet: do the leader, the ledger and the archive keep up with bodies of 36 MB and 128 workers?
3. On 64 of those machines: is 2^30 rows of `random` on BN254 any slower than at `0ae5b47`?
4. After the first quarter run: do the fixes for the slow zone's 20 s without a leader hold on a real network?

[The figures below](#the-figures-on-128-machines) answer the second and the third. Each run below was made once. The machines were virtual, and their traffic went through tunnels that used their own cores.

## On one machine

`3f56a6ba` played 1,024 batches at `--scale 0.005`, on six workers, beside builds that kept the host's load near 100. Every proof verified. The median wait was 3.5 s, the p99 46 s and the worst 73 s, with 33 refusals.
**That run measures its neighbours, and was not repeated on a quiet host.** The thirteen slowest batches were the largest rollup's, in a backlog that began before a lost zone and churn left three workers. The tasks then took about three times as long by the clock as earlier.
The refusals came while one zone was frozen and the two other ledger members stalled for 25 s, just as eight large copies filled their disk's queue.

## On 32 machines

`3f56a6ba`, on Zen 5, with a quarter of the load, for 28 slots. A full batch of 12,288 payments cost 1,720 core-seconds, and waited 6.5 to 8.3 s beside fifteen full rollups.
When the leader's zone failed, **the largest rollup waited up to 51 s and the others 26 s, with 31 refusals.** The simulator had shown none of these causes:

| Cause | What was done | What that gains by itself |
|---|---|---|
| No coordinator could work for 20 s, since etcd could not hand its lead over across the slow network | [The guard forces an election](slow-leader.md) | a new leader in 3.6 s on 32 machines, and in about 4 s on 128 |
| Only the first set of keys was kept warm | [Small sets stay warm](warm-sets.md) | 1.19 times less CPU for slices of 2^16 rows, on one host |
| The kernel spent 6.6% of a worker's busy time zeroing pages | [The pool keeps columns of every length](warm-sets.md) | nine tenths of that, on one host |
| Setup cut the smaller rollups into slices of 2^15 and 2^16 rows, as suits a batch that is alone | The benchmark asks for 2^17 and 2^18 | not measured alone |
| A batch's `cpu_ms` counted other batches' work | Each task's time goes to its own batch | a true figure |

Together, and with batches four times as large, a payment of the three middle rollups fell from 0.24 core-seconds to 0.16, and one of the twelve small ones from 0.35 to 0.19.

**A wrong guess:** late in that run, saves crept from 50 ms to 700, and we looked for a leak. The new leader's host was withholding 29% of its processors' time.

## On 32 machines without IFMA

The next 32 machines happened to be Zen 3. With a sixteenth of the load, a batch of 3,072 payments cost 2,400 core-seconds in slices of 2^16 rows, so the fleet fell behind before any fault.
The run still answered the fourth question: the leader changed 3.6 s after its zone slowed, and nothing was refused. **So no quarter of the fleet ever met the aim.** There was time for only one more run, and we gave it the whole fleet.

## The figures on 128 machines

**The aim is a p99 of 10 s from the seal in each queue, no wait over 22 s, and no refusal. Only the last is met.**

| | |
|---|---|
| Commit | `9479e111`. The program has since got [another ledger](one-log/README.md), and a rule for a coordinator that no worker serves |
| Workers | 128 virtual machines, each with 8 AMD EPYC cores (Zen 5, AVX-512 IFMA) and 32 GiB, in three zones 2 ms apart. Half joined by token |
| Coordinators | one in each zone, with 8 cores and a ledger member. The archive was SeaweedFS, on another machine |
| Load | [sixteen-rollups.toml](../bench/scenarios/sixteen-rollups.toml) with the circuit `payments`, once, by [these commands](../bench/hosts/README.md#sixteen-rollups) |
| Keys | The largest rollup had test keys. The other fifteen had real single-party keys, which workers fetched over HTTP |
| Faults | 20 spot machines replaced, 8 with no notice; two stragglers; two leaders killed. The leader's zone was slow for 30 s (200 ms round trips, 5% loss, 20 Mbit/s) and then cut off for 60 s, while every batch was full. A zone without the leader was cut off later |
| Each batch | `128-hosts/sixteen-rollups.tar.xz`, and [a picture](../bench/results/128-hosts/slots.svg). The zones' faults struck 4 to 5 s later than the picture shows |
| Checks | The benchmark verified all 640 proofs. The frozen verifier accepted a receipt of each of the 19 sizes that were used. No batch was small enough for the other three |

Seconds from the seal:

| Queues | Slices when full | Batches | Median | p99 | Worst | Over 10 s | Worst, apart from the loss of the leader's zone | CPU of a full batch | Most bytes from a worker, for a proof |
|---|---|---|---|---|---|---|---|---|---|
| the largest | 2,722 of 2^18 rows | 100 | 3.9 | too few | **23.8** | 10 | 8.0 | 6,442 s | 58,187 |
| three, together | 202 of 2^18 | 300 | 2.9 | 7.1 | **13.1** | 3 | 5.9 | 484 s | 11,062 |
| twelve, together | 145 of 2^17 | 240 | 0.8 | too few | 8.7 | 0 | 3.6 | 190 s | 10,624 |
| all | | 640 | 2.5 | **22.5** | **23.8** | 13 | 8.0 | | |

*Apart from the loss* leaves out the seals from 570 s to 690 s. The CPU is the workers', as a median.

| The largest rollup's full batch, of 39 MB | Batches | Wait |
|---|---|---|
| Calm and alone, from the seal. **The aim of 4.5 s is missed** | 3 | 5.3, 5.0 and 4.8 s |
| Beside fifteen full rollups, with churn, a straggler and a killed leader, from the seal | 8 | 6.2 to 8.0 s |
| Calm and alone, uploaded whole, as a new cluster's first batch | 1 | 7.9 s |

- A full, calm batch took at most 29,347 bytes from a worker.
- A batch that was a tenth full cost 15 to 16% of a full one.
- The status asked for 193 to 298 such workers while these 128 kept every cadence.

The same batch has cost nearly twice as much CPU on crowded hosts as on quiet ones. So [time your own machines](../docs/operating/benchmark.md#sizing-a-fleet).

## Rows of `--circuit random`, against earlier versions

The versions took turns, each in the shape that it picks, with whole uploads. **A row is proven hardly faster than at `0ae5b47`.** The table has seconds.

| Job | Machines | `a6db99d` | `0ae5b47` | `9479e111` |
|---|---|---|---|---|
| 2^30 rows on BN254, in 1,024 slices. Each figure is one batch, just after a restart | 64 of 8 cores, Zen 4 with IFMA | | 25.3 | 24.7, 25.3, 26.0 |

That row has too few batches to rank the versions, since most turns ran out of time. Its CPU was 10,566 s at `0ae5b47`, and then 10,967 to 11,363 s.

## The slowest batches on 128 machines

All thirteen waits over 10 s have one origin. The zone slowed at 575 s, one second before four rollups sealed, and its coordinator gave way at 579 s.

| Batches | Wait | Why |
|---|---|---|
| The three middle rollups', sealed at 576 s | 12.0 to 13.1 s | The save took 3.7 s. The new leader then proved them from the start, with a third of its workers barely answering |
| The largest rollup's, sealed at 576 s | 23.0 s | The save took 5.1 s. The new leader had none of the early replies, and the batch cost 8,000 core-seconds in place of 6,400 |
| Its next seven | 21.2 to 23.8 s | **Two zones kept the cadence, but only just:** a proof every 11.7 s. Each batch waited about 11 s behind the one before, and most did under 3% of their work before their seals, in place of 44% |
| The two after those | 17.5 and 11.2 s | The backlog drained once the zone was back |

So the worst wait is set by one change of leader, and spare cores decide only how long it lasts. We would try these next, in this order:

1. Copy replies to a standby, so that a new leader repeats none of the lost zone's early work. By estimate that is 2 s of the 23.
2. Tell a new leader which zone was slow, so that it leaves that zone out at once.
3. Resume an open upload at the new leader, in place of sending its 39 MB again.

Even then, two zones need about 7 s for the work that follows a slot's seals, and a change of leader takes 4 s more. So 10 s through this fault needs more machines or a cheaper circuit.
