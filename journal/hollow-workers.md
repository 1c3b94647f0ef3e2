# Measuring the leader without a fleet

**Decision.** `tutti-hollow` runs the real coordinator against workers that sleep, and whose replies still add up to a valid
proof. The simulator can charge its leader for its work. `tutti bench --scenario` plays many rollups from one file.

## The problem

With 512 machines of 64 cores, a full batch's arithmetic takes 0.2 s, and the rest of the wait is the leader's. No one host can
be that fleet. The simulator's leader took no time, so the simulator missed a collapse in which ten queues got no proof.

## Workers that do not compute

| Option | For | Against |
|---|---|---|
| Real workers on slices of 16 rows | nothing to build | 4,096 slices cost about 40 core-seconds, and tasks take no realistic time. Kept as `--real-workers` |
| Meaningless replies, and a leader that ignores the verdict | the first trial did this | a switch that skips verification lies in the coordinator. Cargo unifies features across a workspace, so a feature is no fence |
| **Valid replies for a plain circuit** | the coordinator is the shipped code, and a wrong sum fails the run | the products are all 1 |

In the circuit, all rows of a slice are alike, so each column is constant in X. Only the sum of a task's points enters a proof.
So slice 0 sends the whole sum, for one multiplication, and the slices add random points that cancel in pairs. The leader decodes
as many points as ever. The wires differ from slice to slice, so its quotient in Y is not trivial. But with every carry 1, round 2's
MSMs and the opening of `W` are cheaper than real ones. Round 2 was about a twelfth of the combiner's time in the first trial.

The leader that rests after slow ticks, and still reads every report under one lock (7610865e), on 32 cores. **The host's load was 80
to 200, so the waits are upper bounds.** The CPU times agree with the first trial's 1.2 and 7.2 s for the first two rows.

| Load | Trials | Arithmetic, s | Wait, s | Leader's CPU, s | Moves | False alarms |
|---|---|---|---|---|---|---|
| 4,096 slices on 512 × 64 | 3 | 0.20 | 1.03 to 1.53 | 0.89 to 0.94 | 430 to 880 | 0 |
| the same, tiny, on 8 real workers | 1 | 5.8 | 17.4 | 7.0 | 99 | 0 |
| ten queues on 512 × 8 | 1 | 10.4 | 18.9 | 15.4 | 4,026 | 0 |
| 32,768 slices on 4,000 × 8 | 1 | 1.07 | 6.6 | 7.1 | 6,679 | 0 |
| 30 MB on 512 × 8, replicated | 3 | 1.04 | 2.4 to 2.9 | 2.1 to 2.3 | 702 to 1,089 | 0 |
| the same, and the leader dies | 1 | 1.04 | 2.9 | 3.1 | 437 | 0 |

**A surprise.** A quarter of the hollow workers' own CPU time was P-384: every two seconds each link checks that its coordinator's
authority is still trusted. That is nothing for one worker. Hollow workers no longer poll, but did for this table.

## The simulator's leader

Reports and ticks wait in an inbox while the leader is busy. An event costs 5 µs, an action 1 µs, and a tick 1 µs for each slice
in memory. The first trial measured 3 to 8 µs for a report, and 0.4 to 2.5 µs a slice for a tick, on wide fleets. The action's cost is a guess.
Charging the time that the scheduler really takes would follow the code by itself, but no seed would replay. The costs are off by
default, so that each seed that once failed takes the same steps.

The wait in seconds, for 512 slices on 64 × 8, as the leader is made slower:

| Slower by | 4 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| A tick waits for the reports, and a rest follows | 1.14 | 1.25 | 1.82 | 3.45 | 6.61 | 13.2 |
| It waits, with no rest | 1.14 | 1.26 | 1.89 | 3.57 | 6.92 | 13.7 |
| Neither (`Defect::TicksFirst`) | 1.13 | 1.40 | 7.78, with 59 alarms | the byte budget breaks | the same | |

So reading the reports first is what prevents the collapse. The rest matters with ten queues: at 128 times slower they take 33 s
with it, and 41 s and 18 false alarms without.

## Scenarios

Flags could not say that rollups differ, or that faults overlap. A scenario makes each batch shortly before it opens, since a
hundred slots of the largest rollup are gigabytes. That takes CPU from a local cluster, and the summary counts batches that were
made too late. On one host a zone is lost by freezing its processes, which needs no root. Their kernel still answers, so links stay
open where a real cut would break them. `--calm` leaves the faults out, for a cluster on other machines.

The shipped scenario, cut to two minutes and scaled by 0.001, verified all 64 proofs on a host with a load of 200 to 300. Its six
workers could not keep up there: the median wait was 65 s, and the worst 202 s, with 34 refusals. So that run tests only the tool.
