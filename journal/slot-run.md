# Sixteen rollups on separate machines

*2027-01-08.*

## The questions that one machine cannot answer

One machine of 32 cores plays the scenario at a two-hundredth of its load. The largest rollup's real batch has 2,722 slices, whose keys alone take 68 GB, and one proof would take that machine five minutes.

1. On a quarter of the fleet, with a quarter of the load: what does a payment cost when every core of a worker is busy and its memory is full? What is the wait from the seal, calm and with a zone that is really slow and then cut off?
2. On the whole fleet: do the leader, the ledger and the archive keep up with bodies of 36 MB and 128 workers?
3. On 64 of those machines: is 2^30 rows of `random` on BN254 any slower than at `0ae5b47`?
4. After the first quarter run: do the fixes for the slow zone's 20 s without a leader hold on a real network?

[The figures](../bench/results/figures.md) answer the second and the third. Each run below was made once. The machines were virtual, and their traffic went through tunnels that used their own cores.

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
