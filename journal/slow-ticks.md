# Slow ticks must not crowd out reports

**Problem.** With a batch of 4,096 slices in each of ten queues, on 512 workers of eight cores, the leader called nearly every worker silent, and proofs often stopped.
A tick plans over every worker, under the scheduler's lock, and the next was timed from its start. So slow ticks ran back to back, and reports waited unread.
Workers then looked dead, their tasks moved, and that made ticks slower still. The simulator cannot show this, since its leader takes no time.

**Options.**

| Option | Result |
|---|---|
| Ticks at least 200 ms apart | 1.55 s a batch, and no false alarm. But a small cluster, whose ticks are a few milliseconds apart, would find a stopped worker much later |
| Probes that wait 1.5 s | Measured only on one batch of 32,768 slices, where 27 s became 12. It has the same price |
| **A tick waits until the links have been read, and is followed by a rest of four times its length** | Below. A leader whose ticks are quick pays only a round trip to the links' thread |

The first half of the chosen cure keeps an unread answer from being held against a worker. The second keeps planning to a fifth of the leader's time.
The rest is at most 1 s, since a tick in which the process was paused looks slow too. The two halves were not measured apart.

**Measurement.** The workers had real links and the real agenda, with a sleep of 80 ms for each MSM, and the leader was patched to accept their replies.
The leader had four cores of a host that was busy with other work. Old and new ran alternately.

| | Seconds a batch | Workers called silent |
|---|---|---|
| Before | 2.11; twice, unfinished at a limit of over a minute | 511, 2,005, 3,286 times |
| After | 1.61, 1.63, 1.74 | never |

**What is left.** The leader still spends about 0.35 ms of processor time on each slice, and every report passes through one lock. One order and one report for each machine and round would lower that.

**Tests.** `crates/scheduler/tests/ticks.rs`, and `catching_up_reads_every_report_that_has_arrived` in `crates/coordinator/src/links.rs`.

[A leader for thousands of machines](leader-scale.md) keeps both halves, and spreads the links over several threads.
