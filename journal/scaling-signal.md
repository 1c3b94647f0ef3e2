# One signal to scale on

*2027-01-08.*

**The leader gives autoscalers one damped number, from the core-seconds of whole proofs, and admission waits five minutes for the fleet to follow that number.**

## The problem

Autoscalers were told to follow the highest `tutti_workers_for_cadence`. That gauge was 0 with no workers and under each new leader, and knew nothing of the backlog or of refusals.
It goes by each worker's moving average, which once [told 64 workers that kept their cadence to become 124](bugs/costs-drifted-within-a-batch.md).
Admission also worked against any autoscaler: it bore a shortage for one cadence, and machines take minutes to start.

## The signal

[docs/operating/scaling.md](../docs/operating/scaling.md) has the rules. Only the options that have numbers were run.

| Question | Chosen | Rejected |
|---|---|---|
| Speed | core-seconds of the quicker of the last two proofs | workers' present speeds, which every hiccup moves; the fleet's busy share, which stops at 100% and so cannot triple a fleet in one step |
| Refusals | at most one in a cadence | each one: the count would follow the client's retries |
| Memory across leaders | a hint in the ledger: the number, and each queue's sizes and speed, in about 30 bytes a queue | only the number: a new leader would take each queue for full until its next batch |
| Falling | to the peak of the last 16 cadences, and only by more than a tenth and a worker | by a tenth alone: in the day below, 3 fell to 2 for one second, which cost a machine |

The hint is written when the number changes, and otherwise at most once a minute: 21 times in 14 minutes of sixteen rollups. It raises no revision, so it costs the archive nothing.

Following the number must not change it. In the simulator, with a cadence of 14 s and equal machines, fleets of 6, 16 and 28 workers want the same count to within one or two, that count keeps
the cadence, and three quarters of it do not. With machines that differ by 12%, a straggler and a slow spell, they wanted 15, 15 and 13, and the 15 took 12.1 s and wanted 16.
We had expected the margin of a quarter to be spare. About half of it goes on imbalance.

## Admission

A shortage is now borne for five minutes, in two cases that need different rules.

- **The morning.** A third of the fleet cannot prove a full batch in time, so no test of time can admit it. Admission therefore goes by the lowest mean size of the last five minutes.
  Tying it to the signal instead would also have excused a fleet that has only become slow.
- **A lost zone.** With 60% of the least count left, a batch is admitted if the rest can prove it in time. In the simulator, six workers with a fifth to spare lose two for five cadences:
  batches are refused without the rule, and none with it (`growth_time`).

Two errors in the least count went too. It held several queues to all their deadlines at once, although twelve staggered queues never seal together. And it took its speed from proofs that a slow zone
had held back, even once that zone was gone.

The price is that a fleet which nobody grows has a longer backlog for those five minutes. `--backlog-max` still bounds it.

## A day

`bench/day.py` plays 90 batches, one every 4 s: full, falling to a fifth, and then full again in one step. Each worker has a quarter of a core, and boots in five cadences.
Without that fixed share, workers on a busy host slow each other, and each new one raises the number.

| Host's load, on 32 cores | Day | Night | Morning: 1 s after the first full seal, and at most | Refused | Worst wait |
|---|---|---|---|---|---|
| 110 to 235 | 10 | 3 | 7, 20 | 0 of 90 | 40 s |

In that run the host could not give twelve workers their three cores, so the backlog did not shrink.

## Sixteen rollups on a crowded host

Two runs had six workers, three coordinators and all the scenario's faults, on a host with a load of 110 to 250. They say something about refusals, and little about waits.

| Run | Batches | Refused | Median wait | Worst wait |
|---|---|---|---|---|
| `--scale 0.0015 --accounts-max 1024`, stopped after 13 minutes | 368 | 0 | 8 to 16 s, by rollup | 158 s |
| `--scale 0.0005 --accounts-max 64`, shortened to 10 minutes | 320 | 0 | 4.6 s | 43 s |

The first run showed that [a late batch shifted its queue's reservation](bugs/late-batch-shifted-the-reservation.md). In the second, no wait passed 10 s until the zone was lost, and the signal stayed at 7
through three changes of leader. The three or four workers that were left then got 0.9 cores between them, and were 90% busy, so the backlog grew.
