# Stragglers

> **History.** This page describes the first scheduler. Its *pieces* of work, its unit of time, the *beat*, and its
> *ration* of repeated work were replaced by small tasks that idle workers steal from late ones.
> [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md) the reasons.

Five rounds each wait for the slowest of hundreds of machines, and with nothing wrong the slowest takes twice the
median. So the wait is the tail's, and a design has to deal with the dead, the paused and the merely slow, with no
timeout to tell them apart and next to no duplicate work.

## The design
The unit of work is a *piece*: at most one MSM of one slice. Any holder of the key can compute any piece, the first to
arrive wins, and the others stop within a tenth of an MSM.

- **Time is measured in beats.** A beat is what an MSM's worth of this round's work takes the median worker, learned
  from reports. Nothing is configured, so the same code serves MSMs of 1 ms and of 1 s.
- **Stopped or slow?** An overdue report brings a probe (byte-budget.md). No answer within a third of a beat, and the
  slice gets a stand-in. That needs no peers, so it works with one slice, or with half the workers stalled.
- **Who is last?** Several times a beat the leader forecasts each slice's finish, from what its workers have done and
  how fast they have lately been. Starting from the last, it deals the missing pieces out again among the slice's
  workers and one more, and takes the plan if it saves half a beat and a tenth of the time left. It stops at the first
  slice that it cannot improve, since the round will wait for that one anyway.
- **A stand-in starts cold.** It must rebuild the witness, and in rounds 3 and 5 the quotient: about 5 MSMs of work
  before its first piece. That, not detection, is most of what a late fault costs.

## The designs compared
Each row adds one measure to the row above. `Tactics` switches them, so none had to be removed to measure the rest.

**Simulated**, 440 slices of 2^21 on 512 machines. Machines differ by 12%, and each is 1.7 times slower for a tenth of
the time, which gives the measured spread. A median machine needs 13.4 s. Seconds, median / worst of 16 seeds
(`tutti-simulator stragglers --real --slices 440 --workers 512`, with 3 stand-ins):

| | Calm | Duplicate | One paused for good | One at a fifth | 5% killed |
|---|---|---|---|---|---|
| One stand-in for a stopped or crawling worker | 26.7 / 30.9 | 0% | 29.1 / 31.8 | 29.5 / 33.7 | 30.9 / 36.2 |
| + several share its round | 26.7 / 30.9 | 0% | 29.1 / 31.8 | 29.2 / 33.7 | 30.2 / 36.2 |
| + rationed help for the merely slow | 20.9 / 25.4 | 1.8% | 22.7 / 25.9 | 23.0 / 29.8 | 29.4 / 40.2 |
| + slices move off slow machines between batches | 21.1 / 24.5 | 1.6% | 22.4 / 25.9 | 23.7 / 27.6 | 25.9 / 29.6 |
| + H3 and H4 fill the waits | 19.5 / 23.4 | 2.1% | 20.4 / 25.3 | 22.4 / 31.8 | 26.9 / 33.1 |

Differences under a second are noise. With 507 slices and 5 spares the last row is 21.6 / 22.9 calm and 26.0 / 34.8 with
5% killed. Six stand-ins take 3 s off the last column (placement.md).

**Real processes**, 16 slices on a quiet 32-core host. It had no IFMA, so these are `random` at 2^12 rows, which takes
about as long there as payments at 2^16 do with it. What a fault at a random moment adds to that design's calm median,
as median / worst, in each of three runs of 8 to 10 faults:

| | Calm, s | Paused for good, 24 workers | At a fifth, 24 workers | Paused for good, 16 workers |
|---|---|---|---|---|
| One stand-in | 0.57, 0.50, 0.54 | 11/24, 7/23, 7/19% | 31/65, 16/47, 14/32% | 34/57, 20/30, 24/27% |
| + sharing | 0.57, 0.50, 0.54 | 16/25, 9/23, 6/23% | 27/63, 28/45, 15/31% | 20/34, 22/31, 10/31% |
| + all the rest | 0.55, 0.47, 0.51 | 3/8, 9/24, 7/22% | 12/53, 26/72, 12/46% | 16/30, 17/23, 16/29% |

A worker that stays slow soon costs nothing: 0.53 s in the median, against 0.51 to 0.55 calm. Without IFMA an MSM is a
larger share of the work, so a cold start is cheaper than it will be with it.

**Payments at 2^16 with IFMA**, all measures, on 24 cores of a shared host. The targets are 40% in the median and 80% at
worst with spares, and 120% at worst without. Median / worst added, for every run that was made; the host's other work
died down from the first to the last, as the calm batches' own worst shows:

| Run | Workers | Calm, s | Calm's own worst | Paused for 2 s | Paused for good | At a fifth |
|---|---|---|---|---|---|---|
| 1 | 24 | 0.82 | 70% | -1/87% | 2/90% | 5/136% |
| 2 | 24 | 0.84 | 112% | 25/142% | 14/139% | 13/183% |
| 3 | 24 | 0.76 | 202% | 11/125% | 26/102% | 22/202% |
| 4 | 24 | 0.67 | 105% | 29/85% | 22/56% | 19/46% |
| 5 | 24 | 0.62 | 40% | 13/34% | 16/43% | 25/44% |
| 1 | 16 | 0.81 | 19% | | 5/54% | 18/47% |
| 2 | 16 | 1.01 | 38% | | 6/56% | 9/29% |
| 3 | 16 | 1.03 | 49% | | -1/174% | 3/183% |
| 5 | 16 | 0.78 | 26% | | 11/45% | 24/38% |

The medians meet the target in every run. The worst case meets it with spares only in the last and quietest; in the
others, batches with no fault at all were about as late. Calm duplicate work was 3.0%.

**The next batch in the gaps.** A backlog drained at a proof every 0.39 to 0.45 s with two batches at once, against
0.52 to 0.55 s with one at a time and no other measure (real processes, as above). Simulated at the real size it is
16.3 s against 17.9, and the first batch pays 2 s for it. Three at once were worse, 17.4 s: a worker has memory for two
runs, and they evict each other.

## What we got wrong
- We expected faults to be the problem. At the real size a dead worker adds a second or two; the slow end of normal
  adds thirteen. Sharing a late slice, the design we thought most of, does nothing there until it may help the merely
  slow, because some slow machine finishes later than the stand-in.
- **Handing a slice over between rounds** looked free: before the quotient, a faster machine only has to redo the
  witness. It gained nothing (19.6 / 22.0 s calm against 19.5 / 23.4), since a stand-in from round 1 already takes the
  slice over if it is faster. Built in 162f1e1 and removed in the next commit.
- A larger ration gains nothing either: 5% and 30% gave the same figures. What runs out is idle holders of the key.
- **A crowded host.** The first version helped any worker that looked three times slower than its peers, without limit.
  With 1,000 workers on 32 cores and steps shorter than the kernel's time slice, most do by turns: 400 to 870 stand-ins
  a proof, and 9.7% duplicate work. Now only a few such rescues are given on credit, all help is charged afterwards at
  what it really cost, and each silence that ends quickly makes the leader more patient. The same run then had 27 to
  339 stand-ins and 3.5%. The ration was 3% in all the figures above; it is now 2.5%, for more room under the limit of 5.
- Charging afterwards does nothing for a cluster's first batch, which duplicated 5.9% with 1,000 workers, and 10 to 25%
  when the host had other work too. Plans leave out the pieces that are raced and dropped, so help cost 2.3 times its
  price. The first batch now pays 2.5 times: 2.1%, 2.2% and 3.2% in three runs, with no other work on the host.
- Batches were proven in the order in which their uploads began, but overlapping uploads get their ids in another.
  The first of a burst then waited for up to three proofs. A batch in round 1 now steps aside for an earlier id.
