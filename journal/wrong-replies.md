# The verified proof decides who was wrong

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Replies are not checked one by one. If the proof fails, other workers redo the slice at fault, and once it verifies, whoever
said otherwise is quarantined.** So no sound worker is blamed on another's word, and a calm proof pays nothing. The price is that
a wrong commitment shows only at the end, and that batch takes about twice as long. A worker that [answers but never
delivers](#workers-that-answer-but-never-deliver) loses its tasks at a hard limit.

Below, a *stand-in* is a worker that takes over some of a slice; the *combiner* is the leader's part of the prover, which adds up
the replies; and P1 to P8 are [the promises](../ARCHITECTURE.md#the-promises).

## The problem

The combiner can say which *slice* is wrong. That is not yet a *worker*: after a rescue a slice has several authors,
and the batch itself may be invalid. Two mistakes are ruled out: quarantining a sound worker, and failing a sound batch.

## Options

| | Trouble |
|---|---|
| Quarantine every author of a suspect slice | takes out honest stand-ins; with an invalid batch it takes out everybody in turn |
| Redo the slice elsewhere, and blame the first author if they differ | the second may be the wrong one |
| Ask a third, and take the majority | needs three holders of the key, and a third set of MSMs |
| **Redo it elsewhere, keep what everybody said, and let the verified proof decide** | chosen |

A reply is [a pure function](determinism.md) of its *tag*, a digest of the batch, the slice and the challenges. Once the proof
verifies, any reply that had the same tag and other bytes is proven wrong, and nobody else is touched. That also catches a wrong
reply that lost its race and was never used.

## What each verdict costs

| The combiner says | Then | Work redone |
|---|---|---|
| malformed | its sender is convicted at once | that worker's replies |
| suspect | others redo the slice, and the rounds are replayed | that slice; and all rounds after the first wrong commitment, for every slice |
| the carries do not close | other workers compute each `p_i`, which needs no key and no MSM | 0.8 MSMs a slice, then as above |

The last row was an audit of running products, in the first scheduler. It is gone: the final check traces a wrong product like any other reply.

The replay needs no code of its own. The proof goes back to round 1, and a round whose challenges come out as before
keeps everything that depended on them. A wrong `[a_i]` is the dear case: it shows only at the end and has spoilt every
challenge, so that batch takes about twice as long. Checking commitments sooner would take an opening in every round.

A batch fails only when the coordinator's own check says so ([checks.md](checks.md)). A refusal orders that check, and
convicts its author if the slice is valid.

A quarantine lasts 30 s, doubles each time up to 16 minutes, and ends when the worker restarts. The worker drops all
that it kept and reads its keys again. A new leader starts with a clean slate.

## Finding a slice at fault

The combiner, which adds up the replies, follows [the spec's last section](../docs/protocol/SPEC.md#finding-a-slice-at-fault). Two choices are ours.

**Subgroup checks at first waited for a failure.** On BLS12-381 one is about a scalar multiplication, and a proof at 1,024 slices
has 10,240 points. So only each round's sums were checked. If a sum was outside the subgroup, or the final verification failed,
every reply was. That is why finding a culprit took 0.6 s there and 0.1 s on BN254 (1,024 slices, one Zen 5 core). Since [points
are sent compressed](byte-budget.md#points-are-compressed), every reply is checked, in bulk.

**Bisection uses plain sums, not random weights.** Errors that cancel in a sum can hide two culprits, but then they have also
cancelled in the proof. If the proof fails, the sum over all slices fails, and bisection ends at one true culprit or more.

A worker derives its sixteenth value from the other fifteen (see [quotient.md](quotient.md)). So the check after round 4 catches
values that were damaged or stale, but not a worker that computed wrongly and consistently. The final check catches that one,
a round later.

## What went wrong

- With two workers, a liar and its auditor were doubted equally after each disagreement, so the liar kept the slice
  for ever (seed 3589). The author is now doubted twice as much.
- A worker whose prover gave up was merely passed over, and was asked again in a tight loop (seed 471). Its own word is
  now enough to quarantine it.
- A worker that had refused a slice was barred from auditing it, which left nobody (seeds 8095 and 9514).
- The fault harness restarted a liar as an honest process, and the new process was quarantined for what the old one had
  said of the next batch. Blame now goes to a process, not a name, and a conviction drops that process's replies in
  every open batch. The simulator had missed this because it too kept its liars by name. It now checks it.

## Limits

Naming a broken copy takes the coordinator a witness of every slice, and later outcomes wait for it.

## Workers that answer but never deliver

Today a task that lasts several times as long as a typical worker's whole slice, and at least 5 s, has hung. Its worker loses all
its tasks, is named in the status, and does not count as alive.

*2027-01-04.* A probe, the leader's ping, is answered by the network's thread, so under the first scheduler a worker whose compute thread hung counted as merely slow. Help for slow
workers was rationed, and the ration ran out: with 6 of 20 hung, nothing was proven and the status named nobody. A worker
that kept reporting progress did the same. Both tests in `end_to_end/hangs.rs` waited in vain for their first proofs.

### Rejected: a trial piece to come back by

This was the first scheduler's cure, in its words: a *piece* is a task, and the *ration* a cap on repeated work. The limit is now
on one task, and the trial piece and the ration are gone.

| | Trouble |
|---|---|
| Have the compute thread answer the probes | catches a hang, but not false progress |
| Lift the ration | on a crowded host everybody looks slow, and the help adds to the crowd ([stragglers](balancing.md#rejected-one-slice-to-a-machine-with-rationed-help)) |
| A deadline for each piece, then quarantine | a false alarm takes a sound worker out and can stop admission; a true one costs a batch again at each release |
| **A limit on the time since a worker last delivered, and a trial piece to come back by** | chosen then |

Only a delivered piece resets a worker's clock. The clock belongs to the worker and not to the piece, since a piece is
cancelled when a stand-in delivers it, and a hung worker would then start each round with a clean record.

The limit is four times what a typical worker needs for a witness and then for that piece from nothing, and at least 1 s.
While fewer than half of the slices are done it is four times longer. Past it, the worker's pieces and slices go to others
with no ration. In each batch it still races for one piece of round 1 that nobody waits for, and is trusted again once it
delivers. It still counts towards admitting batches: 6 of 20 would otherwise stop admission, and only a batch can clear it.

A thread cannot be stopped from outside, so a worker that has been on one piece for `--hang-limit` (600 s) exits, and its
supervisor starts it again.

`tutti bench --circuit random --slices 16 --rows-log2 16 --workers 20 --threads 1 --batches 9 --fault calm,calm,calm,calm,hang,hang,hang,hang,hang`,
on 32 cores with a load of about 38 from other work. Six workers are hung. The targets were 6 and 2.5 calm waits.

| Calm median | First batch | Fifth batch |
|---|---|---|
| 1.02 s | 2.41 s, 2.4 times | 2.13 s, 2.1 times |
| 1.30 s | 2.72 s, 2.1 times | 1.98 s, 1.5 times |
| 1.50 s | 3.05 s, 2.0 times | 1.60 s, 1.1 times |

Fourteen workers are left for 16 slices, so two serve two slices each, and the wait does not return to the calm one.

The trial piece was at first one that the leader already had. The simulator's check of P5 caught that (seeds 8 and 83).

A spare that is hung is not known to be until it is asked for something.

### A worker that is never late

*2027-01-05.* A worker that computed nothing, and every 20 ms sent an inventory that claimed every key and
every task as done, stopped the queue and was not named. A worker that has kept a reply is the first to be asked for it, and each
inventory restarted its task's timer. `scheduler/tests/flapping.rs` found three more ways to do the same: a new link, a new
process, and a key that is lost and found. With each, no batch of three was proven in 100 s, where all three take under 10.

| Option | Trouble |
|---|---|
| One inventory on each link | leaves the other three ways |
| A limit on inventories in a second | the rate that does harm depends on how long tasks are |
| Carry the task's timer over an inventory | a worker that was restarted to mend a hang would be called hung at once |
| **Count how often each run is abandoned, and quarantine at the ninth time** | chosen |

The count is for each run, since a sound worker whose disk is damaged loses many keys, once each. It is cleared when a batch ends,
so that workers which are killed by one bad batch after another are not held out. The quarantine does not double: a restart
cannot end it, so a worker that has been mended would wait for all of it. The price is that a flapping worker can cost nine
flaps again every 30 s, and at each change of leader. That quarantine has since become [a suspension](bugs/flapping-worker.md).
