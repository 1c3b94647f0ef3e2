# Balancing: keeping every machine busy

With one slice on each machine, a round waits for the slowest machine, and the wait was 1.85 times what perfect balance
would give. Eight small slices on each brought that to 1.35 with no change to the code. So the slices became small, and
the scheduler was written again around them. [docs/scheduling.md](../docs/scheduling.md) describes the result, and
[fleets.md](fleets.md) has its figures on real machines. This page has the choices.

The *balanced time* of a batch is the work that it needs, divided by the fleet's measured speed. It is the wait with no
idle machine and nothing done twice.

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
| a6db99d, 55 slices of 2^21 | 21.6, 21.3, 22.4, 24.1 | 1.44 to 1.66 |
| a6db99d, small slices | 18.3, 17.1, 16.2 · 18.2, 16.7, 21.9 | 1.31 to 1.67 |
| Fixed shares | 26.5, 20.6, 23.8 | 1.67 to 2.05 |
| Whole slices | 14.9, 13.8, 14.5 · 14.1, 14.0, 13.8 · 15.3, 19.1, 14.4 | 1.11 to 1.38 |
| Steal when idle | 14.8, 13.5, 14.1 · 14.5, 13.6, 14.1 · 14.9, 14.5, 14.2 | 1.13 to 1.18 |
| Forecast | 14.4, 14.2, 14.8, 14.5, 14.4 · 14.8, 14.4, 14.6 · 14.7, 14.2, 14.5 | 1.10 to 1.21 |

Here the balanced time is simply the batch's CPU time over 64, so work that was done twice flatters the ratio, and the
waits are the fairer measure. The ratios leave out a6db99d's first batches, whose CPU time included making keys.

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
- **Admission goes by measured speed.** The old rule refused batches below three quarters of the workers.

## What went wrong on the way

- **The simulator could not choose.** It put the three designs within 2% of each other, and we made Forecast the default
  because its balance was best. It does not model how much a move costs a worker whose memory is full.
- **A budget for repeated work was spent too early,** on cheap moves in round 1, and none was left for a hung worker in
  round 3. Without any budget, workers that shared a crowded host did 19.5% of the work twice, since each looked late by
  turns. The budget now binds only between workers on one host, where it gives 2.3%.
- **A very slow worker took its slice back** each time that it ended a task, because it had the slice in memory and its
  stand-in did not. The stand-in never finished building it. Within a round, a slice now does not go back to an overdue worker.
- **Filling idle moments with the next batch** made the first one take 31 to 40 s, not 19, with large slices: a task of the
  second batch was in the way whenever a round opened. A worker now starts on a later batch only when it has done all its
  part in the earlier one.
- **With 10,000 workers a batch took 62 s.** Workers whose inputs were still in the leader's send queue looked late, and
  each move added another input to that queue. Nobody is late now until the inputs should have arrived.
- **A slow batch was failed as one that hangs its workers.** Being overdue on two workers was taken as proof. It now takes
  two deaths or a refusal, and then the coordinator's own check.
- **A key that two workers were told to fetch counted as two copies for ever.** With both their disks full, a simulated
  batch waited 2,003 s, until the disks were mended. It now waits 128 s.
- **"A first batch costs 1.3 times the CPU"** was an error of accounting: workers reported all their CPU since they started.

## Known weaknesses

- If every holder of a key hangs at once, the slice waits for the hard limit, which is at least 5 s, before another worker
  fetches the key. We think that this is why, with 6 of 20 workers hung, two first batches of three took 5 times the calm wait.
- With slices of 2^16 rows on one-core machines, the 8 ms that a probe is waited for gives false alarms of a few
  milliseconds. Each scatters all that worker's slices, even the tasks of later rounds.
- Round 5 is the least balanced: 2.0 s of 14.2, where about 1.2 would do. A worker that takes a slice then must build its
  whole quotient again. Idle workers could build spare quotients at the end of round 3.

[The ends of rounds](round-ends.md) continues from here.
