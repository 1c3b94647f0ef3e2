# What the fixes of losses and wrong answers cost

**Decision.** A save is answered only after checks that follow its last step, and the cache proves each absence. Both cost time, and the project pays it, since each closed a loss.

## Time

`f2d7d8c3` and `aa717a79` took turns, three runs each, on an otherwise idle AMD EPYC of 32 cores. A run sent 400 tiny batches, one at a time, to three coordinators. The figures are the range of the runs, in ms.

| | `f2d7d8c3` | After the fixes |
|---|---|---|
| A save with a folder as the archive, median | 9.0 to 9.1 | 9.7 to 9.9 |
| The same, 99th percentile | 12.2 to 14.4 | 13.6 to 16.3 |
| A save with members, median | 13.7 to 14.9 | 15.5 to 16.4 |
| The same, 99th percentile | 17.8 to 19.6 | 20.3 to 23.7 |
| A repeat, with a folder and with members | 1.6 and 3.2 | 1.5 and 3.0 |
| A read of an outcome | 0.6 to 0.7 | 0.6 to 0.7 |

**A distant archive pays far more, since a save makes more calls in turn.** An independent test gave a mock bucket 50 ms for each call, on a crowded machine. A save then took 0.69 s, against 0.36,
and the first save after a leader's death 0.84 s, against 0.43. Large batches were not timed. [A part of that has been won back.](one-log/pauses.md#winning-round-trips-back)

## Source

Lines under each `src`, with the tests that stand there, counted at `6392a101`.

| | `f2d7d8c3` | After the fixes |
|---|---|---|
| The ledger | 9,006 | 10,802 |
| The records | 2,331 | 2,352 |
| The members | 2,644 | 2,831 |
| The coordinator | 12,242 | 12,404 |
| The example sequencer | 2,531 | 3,156 |
| The wallet | 1,552 | 2,596 |

The aim was under a tenth more in each. The ledger, the sequencer and the wallet missed it.

## What failed

The first fixes brought many bugs of their own: the first independent tests of them found 34, and 18 of those were regressions. Most of these were refusals of what had been sound, such as a valid `POST`, or a ledger that an earlier release had restored.
Each new refusal therefore needs a test of the sound case that is nearest to it.
