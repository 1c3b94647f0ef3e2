# Admission goes by measured speed

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A batch is refused at the end of its upload if the live workers, at the speed that a proof has measured, cannot keep the
queue's cadence, or if the backlog is full.** A batch that has an id must get an outcome, so that is the only moment to say no.
The price is that only a proof measures the workers: a cluster that refuses must let a batch through now and then, and a wrong
refusal delays the batches behind it. [docs/internals/scheduling.md](../docs/internals/scheduling.md#admission) has the rule, and [scaling-signal.md](scaling-signal.md#admission) the time that a fleet gets to grow.

Below, a *term* is one coordinator's time as leader; a batch's *seal* is the end of its upload; and the *cadence* is how often a
batch is expected.

## Rejected: a fixed share of the workers

The first scheduler refused batches while fewer than three quarters of the workers were alive, however fast the rest were.
`--workers-needed` remains as a floor, and its default is now one.

## A cluster must be able to measure itself again

- **A cluster could refuse batches for ever.** Only a proof measures the workers. After one slow batch the cluster needed
  more workers than it had, and with one of them away it refused every batch, so it never learned that the slow spell was
  over. A client waited for 2,976 s, until that worker came back. So one batch was admitted after ten cadences of refusing.
- **Ten cadences are 15 minutes** (2027-01-05). With one worker of six dead and a cadence of twice the calm wait, one batch at a third of
  the speed still made an idle, healthy cluster refuse for that long. In `simulator/tests/admission.rs` that was 15 refusals, and is now none.
  - A longer moving average would hide one slow batch, but would then need many trial batches to forget a slow spell. Admission now goes by
    the quicker of the last two proofs. It takes two slow batches to start a refusal, and one quick one to end it.
  - Trying a batch within every cadence, whatever the cause, is the simplest rule. We first kept the ten cadences for a cluster with fewer
    workers than it took at its quickest, so that it would not keep saving batches that must be late. But a late proof is better than
    none for 15 minutes, and the rule needed a record of its own. Now every queue is tried once it has been empty for half a cadence.
    With a cadence of 14 s, a slow spell had each batch refused for 120 to 173 s, and now for under 14.

## Whether a queue fits

The test is the demand bound of earliest deadline first, and it assumes that all queues send at the same instant. An
operator who staggers them can set the deadline to the cadence. When workers are lost, each queue counts only itself and the
older ones, so the newest is refused first, and two queues never refuse each other by turns.

A queue that is added has had no batch to measure. It is taken to be as quick, for its size, as keys that have. With no
such keys it goes by one small MSM that each worker times as it starts, which may be 25% off.

## Refusals at the seal, on real machines

*2027-01-05.* Two runs of batches that fill, at the loads of 92 and 80 machines, [missed the minute](fleet-runs.md#from-the-seal).

The refusals and the waits are in [the benchmark's output](../bench/results/32-hosts). The causes come from reading the code, and
no further run has confirmed them.

**Both began with a refusal.** A worker was dead at the first batch's seal, and admission wanted all of them: it asked for a
quarter more than the cadence needs, and before the first proof it had only a cold batch's early tasks to go by. That batch was
refused for 13 s in one run, and 37 s in the other.

**A late batch makes the next one late.** An open batch yields to a sealed one, so its early work is done only in what is left of
the cadence. With 20 s to spare in each cadence, the delay took three batches to drain, and the wait then settled at 53 to 57 s.
With 4 s to spare it never drained.

So a wrong refusal costs far more than a wrong admission, which costs one late proof. Refusals now err the other way:

| A refusal went by | It now goes by |
|---|---|
| any task's speed, even a cold batch's early ones | the speed of a whole proof. Before a leader's first, only the floor counts |
| a margin of a quarter, and whole slices for each worker | perfect balance. The margin stays in the number that the status advises, and in `queue add` |
| the workers alive at that instant | the same, but for the first cadence of a shortage three quarters of the needed ones are enough |

Ignoring every shortage for a cadence would be simpler, but a fleet that has lost half its workers should say so at once. Each
worker's pace in the last two batches gave way to one number for each proof, which is less code. The price is that when the fast
machines of a mixed fleet are lost, it takes two proofs to notice.

In the simulator, 16 workers that are 95% busy now refuse nothing when one or three are away at a seal, or when a batch is slow and has a
hung worker. If four or eight stay away, batches are refused, and none that is admitted waits three cadences.

[On 32 machines](fleet-runs.md#with-blobs-and-a-faster-prover) no batch has been refused since, with a fault in each, even at the loads of 75 and 80
machines. Nor was one at the load of 64, where the fleet was a tenth too slow: over five batches the wait from the seal grew from 72 s to 104, with
two changes of leader, each of which starts the measuring again.
