# Idle workers steal small tasks

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Each machine has several small slices, and a worker that has finished its part of a round takes tasks from the one that will
finish last.** A round waits for its slowest machine, and this one mechanism deals with the slow, the paused and the dead alike.
It took the wait from 1.85 times that of perfect balance to between 1.05 and 1.22. The price is about 3% of the work done twice,
[six or eight copies](zones.md#how-many-copies) of each key, and a scheduler with [many numbers](simulator.md#each-of-the-schedulers-numbers-has-a-test).

Below, *the real batch* is 40,000 payments in 2^30 rows.

## The problem

With one slice on each machine, as [the first scheduler](#rejected-one-slice-to-a-machine-with-rationed-help) had it, a round
waits for the slowest machine, and the wait was 1.85 times what perfect balance would give. Eight small slices on each brought
that to 1.35 with no change to the code. So the slices became small, and the scheduler was written again around them.
[docs/internals/scheduling.md](../docs/internals/scheduling.md) describes the result, and [fleet-runs.md](fleet-runs.md#with-work-stealing)
has its figures on real machines. This page has the choices.

The *balanced time* of a batch is the work that it needs, divided by the fleet's measured speed. It is the wait with no
idle machine and nothing done twice. A slice's *home* is the worker that starts on it, and a *stand-in* is one that takes some of it over.

## Who takes whose work: four designs

All four were built in one scheduler, behind a flag. They are in commit 40d8d72, and 1109887 removed three.

| | |
|---|---|
| Fixed shares | Each slice stays on its home. Work moves only from a worker that has stopped. |
| Whole slices | A worker takes over slices that a late one has not begun, and never a part of one. |
| Steal when idle | A worker that has done its part in the round takes tasks from the latest one: whole slices, or the rest of one. |
| Forecast | The same, but a busy worker takes tasks too, as soon as it is forecast to end earlier. |

**In the simulator**, the median calm wait in seconds:

| Slices, on machines | Fixed shares | Whole slices | Steal when idle | Forecast |
|---|---|---|---|---|
| 3,637 of 2^18 rows, on 512 | 20.0 | 11.85 | 11.84 | 11.88 |
| 1,820 of 2^18, on 256 | 20.5 | 12.31 | 12.57 | 12.51 |
| 110 of 2^21, on 128 | 24.1 | 19.8 | 18.3 | 19.5 |

**On 64 one-core machines**, with 5,000 payments in 455 slices of 2^18 rows, which is each machine's load in the real
batch. The designs took turns, each on a restarted cluster. Every batch is listed; the first of a run is a cluster's first.

| | Waits, s | ÷ balanced |
|---|---|---|
| [The first scheduler](baseline.md#old-versions) (`a6db99d`), 55 slices of 2^21 | 21.6, 21.3, 22.4, 24.1 | 1.44 to 1.66 |
| The first scheduler, small slices | 18.3, 17.1, 16.2 · 18.2, 16.7, 21.9 | 1.31 to 1.67 |
| Fixed shares | 26.5, 20.6, 23.8 | 1.67 to 2.05 |
| Whole slices | 14.9, 13.8, 14.5 · 14.1, 14.0, 13.8 · 15.3, 19.1, 14.4 | 1.11 to 1.38 |
| Steal when idle | 14.8, 13.5, 14.1 · 14.5, 13.6, 14.1 · 14.9, 14.5, 14.2 | 1.13 to 1.18 |
| Forecast | 14.4, 14.2, 14.8, 14.5, 14.4 · 14.8, 14.4, 14.6 · 14.7, 14.2, 14.5 | 1.10 to 1.21 |

Here the balanced time is simply the batch's CPU time over 64, so work that was done twice flatters the ratio, and the
waits are the fairer measure. The ratios leave out the first scheduler's first batches, whose CPU time included making keys.

**Two more loads** separated the last two designs:

| | Steal when idle | Forecast |
|---|---|---|
| 40,000 payments on 128 machines, 14 slices of 2^19 each | **58.5, 56.4 s**; 2.5% done twice | 67.6, 69.9 s; 7.4% done twice |
| 1,024 payments on 64 machines, 8 slices of 2^16 each | 4.46 to 4.60 s | **4.18 to 4.45 s** |

**We kept steal when idle.** Forecast is 6% better on very small slices, and 20% worse on the load that matters most. It
made five times as many moves there, and with memory full each move costs a key to load and a witness to build. Whole
slices is as good when slices are small and nothing is wrong, but it cannot share out a slice that has begun. We suspect
that this is its 19.1 s, where round 5 took 4.8 s, and it is certainly why it loses with one large slice on each machine.

## The rest of the design, and why

- **A task runs to its end.** The old workers could stop within a tenth of an MSM, which took checkpoints all
  through the prover. With small slices a task is about a tenth of a second, so the checkpoints were removed.
- **There is one kind of move:** cut a slice's list of tasks, and hand over what follows the cut. Stealing, sharing a late
  slice and hedging a stuck task are that move with different cuts. They used to be three mechanisms.
- **Tasks are taken only from workers that are later than the median.** Otherwise the leader evens out ends that are all early
  enough, and pays for each move.
- **Homes are evened out along augmenting paths.** A slow worker's slices are often held only by workers that are full, so
  moving one slice at a time gets stuck.
- **[Admission](admission.md) goes by measured speed.** The old rule refused batches below three quarters of the workers.

## What went wrong on the way

- **The simulator could not choose.** It put the three designs within 2% of each other, and we made Forecast the default
  because its balance was best. It does not model how much a move costs a worker whose memory is full.
- **A budget for repeated work was spent too early,** on cheap moves in round 1, and none was left for a hung worker in
  round 3. Without any budget, workers that shared a crowded host did 19.5% of the work twice, since each looked late by
  turns. The budget now binds only between workers on one host, where it gives 2.3%.
- **A very slow worker took its slice back** each time that it ended a task, because it had the slice in memory and its
  stand-in did not. The stand-in never finished building it. Within a round, a slice now does not go back to an overdue worker.
- **Filling idle moments with the next batch** made the first one take 31 to 40 s, not 19, with large slices: a task of the
  second batch was in the way whenever a round opened. So a worker started on a later batch only when it had done all its
  part in the earlier one, until [backfilling](queues.md#no-worker-idles-while-any-batch-has-work) replaced that rule.
- **With 10,000 workers a batch took 62 s.** Workers whose inputs were still in the leader's send queue looked late, and
  each move added another input to that queue. Nobody is late now until the inputs should have arrived.
- **A slow batch was failed as one that hangs its workers.** Being overdue on two workers was taken as proof. Now only
  [the leader's own check](checks.md) fails a batch.
- **A key that two workers were told to fetch counted as two copies for ever.** With both their disks full, a simulated
  batch waited 2,003 s, until the disks were mended. It now waits 128 s.
- **"A first batch costs 1.3 times the CPU"** was an error of accounting: workers reported all their CPU since they started.

## Known weaknesses

*As we saw them on 2027-01-04. The next two sections came after.*

- If every holder of a key hangs at once, the slice waits for the hard limit, which is at least 5 s, before another worker
  fetches the key. We think that this is why, with 6 of 20 workers hung, two first batches of three took 5 times the calm wait.
- With slices of 2^16 rows on one-core machines, the 8 ms that a probe is waited for gives false alarms of a few
  milliseconds. Each scatters all that worker's slices, even the tasks of later rounds.
- Round 5 is the least balanced: 2.0 s of 14.2, where about 1.2 would do. A worker that takes a slice then must build its
  whole quotient again. Idle workers could build spare quotients at the end of round 3.

## The ends of rounds

*2027-01-05.* On 512 machines the real batch took 16.2 s, 1.22 times its balanced time, and the aim was 1.15. With every second machine
held to AVX2 it was 1.19 to 1.26, against an aim of 1.2. On 128 machines the better shape could not be picked, because the
busiest machine sent 33,767 bytes and 32 KiB are allowed.

The timelines showed where the time went. Machines are idle at the end of round 3 and through much of round 5. Waits in
rounds 1 and 2 cost nothing, since the quotient's high part fills them.

They also showed why. Here is one slice of 2^19 rows in round 5, which is the same work everywhere, in two batches:

| Machine | First batch, ms | Second batch, ms |
|---|---|---|
| one | 227 | 679 |
| another | 599 | 250 |
| a third | 217 | 216 |
| a fourth | 354 | 355 |

A virtual core has three speeds, about 1 : 1.7 : 3, and jumps between them every few seconds. We take those to be a core of
its own, a core whose other thread is busy, and a shared thread. So no forecast made in round 3 holds in round 5, and all
that helps is how quickly work can move. In a typical round 5 the last machine had seven openings at a third of its speed,
and nobody took one: each key had three other holders, and those were still busy.

The simulator now has such machines (`stragglers --size restless`). With the prover's measured costs it gave 1.19 on 512
machines, 3.5% of the work done twice and 2.3 moves a machine. The real figures were 1.22, 2.8% and 2.0, and the real wait
includes 0.4 s of upload that the simulator leaves out.

### Eight copies of each key

Median calm waits of 48 seeds, with wait ÷ balanced. A difference of 2% is within the noise. The last three were rough
trials in the simulator, and never reached the prover.

| | 7 slices a machine | 14 slices | 7, half the machines 3 times slower |
|---|---|---|---|
| 4 copies of each key, as before | 14.83 s, 1.15 | 27.9 s, 1.06 | 23.5 s, 1.19 |
| **8 copies** | 14.22 s, 1.11 | 27.5 s, 1.04 | 22.2 s, 1.11 |
| 16 copies | 13.93 s, 1.10 | 27.3 s, 1.04 | 21.3 s, 1.09 |
| 8, and `h3` and `h4` last in their slice, where a helper needs only half the quotient for them | 14.18 s, 1.10 | 27.2 s, 1.04 | 22.0 s, 1.10 |
| 8, and those two last of all a worker's slices, so that more helpers can take them | 14.07 s, **1.08** | 27.9 s, **1.03** | |
| 8, and a quotient that is rebuilt in round 5 at 55% of the cost | 13.95 s, 1.10 | 27.0 s, 1.04 | |

**We kept eight copies.** That was already the number for large slices, so one tuning number went. It doubles a worker's
disk, to 0.9 GiB on 512 machines and 3.6 on 128, and the time until a new fleet has all its keys. The first proof needs only
one copy, which is fetched first. Sixteen would double both again for 2%.

**The best ratio was a trap.** Leaving `h3` and `h4` to the very end gives 1.08, and a wait that is no shorter. It does 5 to
7% of the work twice, not 3.5%, and the balanced time counts that work. So we judge by the wait.

**A cheaper rebuild was possible, and we did not build it then.** Round 5 needs only `Σ α^(kT)·H_k`. That is `H` modulo
`X^T − α^T`, which its values on the one coset `α·⟨ω⟩` determine, where the whole quotient takes five. It would gain 1 to 2%, and
cost a second way to compute the quotient, and tasks whose needs depend on the round. It [came
later](quotient.md#residues-in-place-of-pieces), for the memory that it saves.

**Links take turns.** The leader sends 31 MB of inputs when a batch starts. It wrote all seven of one worker's before any of the
next one's, so the last worker began about 0.3 s late. A link now yields after each input. And [points are now sent
compressed](byte-budget.md#points-are-compressed), which let 128 machines have the better shape.

[The runs on quiet hosts](fleet-runs.md#on-quiet-hosts) show what all this did on real machines.

### Where the idle time still goes

*2027-01-05.* With 17 tasks and two kinds of slice, real fleets waited 1.16 to 1.19 times the balanced time at the load of 512. **We found no
rule that shortens that by more than the noise, and changed none.** `tutti-simulator loads` has [a model](simulator.md#the-model-of-the-provers-tasks) of those fleets.

| The load of 512, in seconds | Round 1 | 2 | 3 | 4 | 5 | In all |
|---|---|---|---|---|---|---|
| a whole upload | 2.13 | 1.25 | 5.58 | 0.17 | 1.34 | 10.5, where 9.5 is balanced |
| from the seal, with a fault | 0.21 | 1.25 | 3.78 | 0.18 | 1.52 | 6.95 |
| from the seal, if balanced | 0 | 0.95 | 3.2 | 0.09 | 0.9 | 5.2 |

About half of the real 1.19 is not idleness: that ratio counts CPU time, and a virtual core also waits for its host. By the tasks' own clocks it is 1.10,
as here. A third of the rest is work that is done twice. At the load of 64 a whole upload waits only 1.04 times the balanced time. There the loss is
the prover's: with no memory for caches, the low quotient and the opening take 4.9 MSMs, not 2.25.

These are mean waits over 16 or 24 seeds, of four batches each. The noise is about 1%.

| | Whole, calm | From the seal, with a fault |
|---|---|---|
| as it is, in three runs | 10.4 to 10.6 | 6.9 to 7.0 |
| other values of `gain_share_min`, `repeated_work_price`, `recruiting_tasks`, `tick_gap_tasks`, `overdue_growth`, `home_gain_min` or the two paces | 10.5 to 10.7 | 6.9 to 7.2 |
| homes that even out the work after the seal, or that and the whole | 10.4 to 10.5 | 6.9 to 7.1 |
| each worker's plain slices last, since they are the cheapest to take | 10.4 | 7.0 |
| later rounds' tasks always move, never move, or move if that scores better | 10.4 to 10.6 | 7.0 |
| a worker may take tasks while it still has up to 5 MSMs of its own, or any amount | 10.3 to 10.6 | 7.0 |
| only the latest quarter give tasks away, or all do | 10.5 | 7.0 to 7.1 |
| every worker holds every key | 10.4 | 6.9 |
| *if a stand-in's opening cost no more than its home's* | 10.3 | 6.6 |
| *and its witness cost nothing* | 10.0 | 6.3 |

Ten of these were also tried at the load of 64, where the best gained 2% from the seal, and nothing on a whole upload. The last two rows cannot be built. They show
that what is left is the price of a move, since a speed that changes every few seconds cannot be forecast. Spare witnesses, built while a batch fills, would get some of it,
but each copy costs 5% more CPU.

These runs did find one error, which cost no time that we could measure. The forecast charged a stand-in two MSMs for lacking the fifth powers' part of a slice that has none.

## One large slice to a machine

*2027-01-05.* `setup` no longer picks this shape, but it must keep working. On 64 machines, [a new cluster's first batch took 16.1
s](fleet-runs.md#on-quiet-hosts), where the first scheduler took 11 to 13. We first called the whole shape a
regression. The timelines say something narrower:

- Batches whose fault did little harm took 10.9 and 11.0 s.
- A slice that is lost in round 3 is built again on one core, which adds about 4 s under any scheduler.
- The two slowest batches were each a leader's first. They had 34 and 44 moves, where others had 1 to 13.

A new leader has only the prover's table of costs. Going by the timelines, `quotient_high` takes about 1.5 times what the table
says in this shape, which has no room for caches. Workers run it while they wait for round 2, so half of them looked overdue when that round
opened. The others took their tasks *and those of all later rounds*, and so had two quotients to compute in round 3.
Below, the *giver* is the worker that tasks are taken from, and the *taker* the one that gets them.

The simulator shows this once `quotient_high` takes 2.2 times its listed cost. Mean waits of 96 seeds, in seconds:

| | 55 large slices on 64, first batch | The same, third batch | 227 small slices on 32 |
|---|---|---|---|
| As it was | 16.2 | 14.1 | 17.3 |
| Learn a task's cost quickly from its first reports | 16.1 to 16.5 | 14.3 | 17.3 |
| A worker that has early tasks of its own to run takes nothing | 15.7 | 14.1 | 17.5 |
| A worker takes nothing that would make it end after the giver | 16.0 | 14.1 | 17.2 |
| **Later rounds' tasks may stay with the giver** | **14.9** | 14.3 | 17.4 |

Learning faster was our first guess, and did nothing: the moves are made before the first report of that task comes.

In the last row, each move either took the later tasks along or left them, whichever was forecast to end sooner. That also split
slices between a crawling worker and an idle spare, and the simulator's test of stragglers failed. So the rule that we kept is
narrower: the later tasks stay only if the taker has work of its own in those rounds, and would end them after the giver would
have.

On 64 real machines, a new cluster's first three batches then took 19.9, 17.2 and 20.9 s, and the first scheduler's took 26.0, 22.4 and 18.9.
That is one turn each, [on crowded hosts](fleet-runs.md#the-single-queue-version).

The trials were a few lines each, behind switches, and were not committed.

## Rejected: one slice to a machine, with rationed help

*2027-01-04.* This was the first scheduler, which work stealing replaced. It had three mechanisms where there is now one, and a *ration*: a cap on the work that it
would repeat for slow workers. This section keeps its words and its present tense.

Five rounds each wait for the slowest of hundreds of machines, and with nothing wrong the slowest takes twice the
median. So the wait is the tail's, and a design has to deal with the dead, the paused and the merely slow, with no
timeout to tell them apart and next to no duplicate work.

### Its design

The unit of work is a *piece*: at most one MSM of one slice. Any holder of the key can compute any piece, the first to
arrive wins, and the others stop within a tenth of an MSM.

- **Time is measured in beats.** A beat is what an MSM's worth of this round's work takes the median worker, learned
  from reports. Nothing is configured, so the same code serves MSMs of 1 ms and of 1 s.
- **Stopped or slow?** An overdue report brings a probe ([byte-budget.md](byte-budget.md)). No answer within a third of a beat, and the
  slice gets a stand-in. That needs no peers, so it works with one slice, or with half the workers stalled.
- **Who is last?** Several times a beat the leader forecasts each slice's finish, from what its workers have done and
  how fast they have lately been. Starting from the last, it deals the missing pieces out again among the slice's
  workers and one more, and takes the plan if it saves half a beat and a tenth of the time left. It stops at the first
  slice that it cannot improve, since the round will wait for that one anyway.
- **A stand-in starts cold.** It must rebuild the witness, and in rounds 3 and 5 the quotient: about 5 MSMs of work
  before its first piece. That, not detection, is most of what a late fault costs.

### Its measures compared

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
5% killed. Six stand-ins take 3 s off the last column ([placement.md](placement.md)).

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

### What it got wrong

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
