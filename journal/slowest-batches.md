# The slowest batches of sixteen rollups

*2027-01-08.*

**A crowded fleet works for throughput, and small batches pass a large one. In the simulator, fifteen of sixteen queues then keep 10 to 12 s through the loss of the leader's zone, and nothing is refused.
The largest rollup misses both aims, a p99 of 10 s and no wait over 22 s: it waits up to 38 s.** The tables before [the last section](#where-the-core-seconds-go) are from before that section's changes.
[A real fleet](slot-run.md) has since run this load, with cheaper batches and shorter waits. `slots` now plays that run, and [crowding is now decided for each batch](tail.md).

## The run

`tutti-simulator slots` has 128 machines of eight cores in three zones, and 993 batches. One rollup has up to 1,364 slices every 12 s, three have 113 and seal at the same instant, and twelve have 56 every minute.
Batches are 35% full on average, until a *peak* of twelve slots in which all are full. A spot machine goes each minute, another machine crawls for one minute in five, and the leader dies once.
In the peak, the leader's zone is slow for 24 s (100 ms each way, 5% lost, 20 Mbit/s), and is then cut off for 60 s. The leader's own CPU is not charged, and bodies are tiny.

Seconds from the seal, for one seed. A range spans the queues. With 30 batches a queue has only a worst case.

| Queues | Batches each | p50 | p99 | Worst | With a sound zone: p99 | Worst | Refusals |
|---|---|---|---|---|---|---|---|
| the largest | 157 | 4.8 | **36.7** | **39.2** | **10.4** | 11.4 | 0 |
| three in each slot | 157 | 3.4–3.6 | 7.7–8.3 | 8.9–9.9 | 5.5–6.9 | 6.1–7.2 | 0 |
| twelve in each minute | 30 or 31 | 0.9–3.3 | | 4.9–9.6 | | 1.6–8.1 | 0 |

Every wait over 10 s is the largest rollup's: its twelve batches of the peak, and the next one.

## What a full batch costs

| Cores | Core-seconds | From |
|---|---|---|
| EPYC with IFMA | 5,900 to 6,900, **by estimate** | [4,770 s for 3,556 slices of 2^18 rows](../bench/results/64-hosts/0ae5b47.txt) on BN254, and [1.6 to 1.9 times that](fleet-runs.md) for a row on BLS12-381 |
| A busy Xeon with IFMA | 9,100 to 10,400 | [real slices](cut-tree.md) |
| The same with AVX2 | over 22,000, by estimate | at least 2.4 times the row above |

The run takes 6,900, so it stands for the best machines that were measured. A slot has 12,288 core-seconds. With AVX2 this fleet cannot keep the largest rollup's cadence at all, so that was not run.

These are the worst waits with only three slots before the peak, of one seed: the largest rollup's, and then the others'. None had a refusal.

| Core-seconds | Faults | Before | Now |
|---|---|---|---|
| 3,500 | all | | 13.1, 5.0 |
| 4,600 | all | 11.9, 15.0 | 17.3, 6.5 |
| 6,900 | none | 17.1, 22.1 | 10.9, 7.7 |
| 6,900; one slot before the peak | all | 41.7, 46.5 | 37.7, 9.9 |
| 9,700 | all | | 82.6, 17.4 |

## The roofline

A slot of the peak takes 9,300 core-seconds. Two zones have 680 cores, and need 13.7 s for it. So the backlog grows by 1.7 s a slot under any scheduler.
Three fifths of a batch's work need its seal, which is 7.5 s for the four batches of a slot. The fifth slot without the zone thus ends 14 s after its seals.
The zone's replies are lost with the leader, which adds up to 4 s for each slot that is in hand.

**So these cores rule out 10 s for all queues. They do not rule out 22 s,** but that leaves under a tenth of them to waste. Once the zone is lost, about 97% of the cores are busy.
The rest of the gap has three causes:
- The slow zone stretches the large batch's rounds, so two are in hand when the zone is lost. A quarter of each is done again.
- A large batch takes 3 to 7% more core time than the least, and a small one up to a fifth more.
- The small batches that pass cost the largest rollup 9 s.

## What each change gains by itself

On 32 machines with a quarter of the load and one slot before the peak: the worst wait, as a mean of two seeds. One change is turned off at a time. Differences of 2 s or so are noise.
Here, and in the row of one slot above, large batches too judged a slow zone by their own work.

| Turned off | The largest | The three | The twelve |
|---|---|---|---|
| nothing | 35.8 | 10.3 | 8.5 |
| crowding | **59.8** | 8.2 | 7.9 |
| passing | 26.7 | **27.6** | **23.5** |
| samples | 38.3 | **14.2** | **13.0** |
| judging a slow zone for each batch | 40.3 | **13.7** | **12.2** |
| all four | 38.5 | 42.3 | 32.8 |

**Crowding.** A small batch has under one slice for each machine. While it was the most urgent, its one task took all eight cores, at two thirds of their worth, and gaps were kept empty for its challenges.
So the peak fell behind even with no fault. [docs/internals/scheduling.md](../docs/internals/scheduling.md#which-batch-goes-first) has the rule. One core for an urgent task, in place of two, gained the largest rollup nothing, and cost the others up to 2 s.
A price of 3 for repeated work was 3 s better than 1, and 10 no better than 3. The rule's other parts were not measured apart.

**Passing.** Under overload, earliest deadline first makes every queue as late as the largest. This is a trade: without passing the worst wait of all is 9 s shorter, and all sixteen queues miss both aims.

**Samples.** A slow zone is found by its answers to probes, and a worker that keeps reporting was never probed. So under this load [the rule](zones.md#a-slow-zone) never fired.
In a fleet with several zones, each worker now gets up to three probes a proof that only time the way. They count within the limit on probes.

**A slow zone for each batch.** The zone's cores are worth its round trips to the sum of the batches, but not to a small one.

## Wrong guesses

- **That admission caused the long waits.** An earlier run had 35 to 47 refusals. With [today's admission](scaling-signal.md) they were nearly gone, and the waits were as long.
- **That open batches should count as a crowd too.** It gained nothing above the noise.
- **That the slow zone should be left out for every batch.** Weighing its cores at a fifth changed nothing above the noise.

## Where the core-seconds go

Each step of each task was counted as useful, repeated, or lost to cores that help a task. One seed, on 33 machines, of which two zones have 176 cores:

| Loss | Core-seconds | Seconds of two zones |
|---|---|---|
| The slow zone does useful work on about 30 of its 88 cores, for 24 s | 1,400 | 8 |
| The lost zone's work is done again, since its replies went with the leader | 900 | 5 |
| Cores help, or are idle, in the minute without the zone | 550 | 3 |

So the first two causes are the largest, and both remain. Sending each reply on to a standby would save most of the second, and was not built.

The worst wait on 33 machines, with two slots before the peak, as a mean of 8 seeds. Seeds differ by up to 14 s, so differences under 2 s are noise.

| Turned on | The largest | The three | The twelve |
|---|---|---|---|
| nothing | 39.2 | 9.5 | 8.8 |
| only one core for an urgent task, in place of two | 36.7 | 9.9 | 9.4 |
| only no suspicion while the fleet is crowded | 37.3 | 9.2 | 8.4 |
| only [the new rule for a slow zone](zones.md#a-lossy-or-narrow-path) | 38.6 | 9.4 | 8.7 |
| those three | 37.5 | 10.7 | 10.1 |
| **those three, and slices go through a round task by task** | **33.1** | 10.7 | 9.6 |
| On 128 machines, 4 seeds: nothing | 40.5 | 11.1 | 10.4 |
| On 128 machines, 4 seeds: **all four** | **36.3** | 11.5 | 10.5 |

Task by task gained nothing alone (37.8 against 37.5, of 4 seeds). It is a trade, too: the small queues wait up to a second longer on average.
With three slots before the peak, the one seed that was run on 128 machines gained nothing: 36.8 s against 36.1, and the others 11.5 s against 9.7.

Setup picks smaller slices than this run has: 2,722 of 2^18 rows, and 804 and 304 of 2^16. With those shapes on 33 machines, the small queues waited at most 8.1 s in each of three variants, and the largest 30 to 41 s.

| What failed | Result |
|---|---|
| Task by task in a calm fleet too | A lone full batch waits 5.06 s from its seal against 5.01, and with slices half as large 4.81 against 4.52. |
| [Giving a slice to the holder with the least backlog](attempts/least-backlog.patch) | 2 s worse. |
| [A small open batch passes a late large one](attempts/open-batches-pass.patch) | The largest waits 3 s longer, and the others no less. |
| Early work on a third batch of the queue | No gain. |
| Round trips in the forecasts | 39.7 s against 39.2. |
| A crowded worker steals up to four slices at once | 2.6 s worse. |
| Never leaving a zone out of a crowded fleet | No gain. |

**Bytes.** We suspected that crowding makes workers send more. In this run, with a sound zone, they send 9.0 MB in all with crowding, and 9.1 MB without. The simulator leaves out short holds, which real workers have.
