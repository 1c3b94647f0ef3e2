# What each of the scheduler's numbers earns

**The problem.** A scheduler collects numbers, and after a while nobody knows which of them matter. So each field of
[`Tuning`](../crates/scheduler/src/tuning.rs) has a test of the same name, which runs one scenario in the simulator with
the default and with the field switched off, and fails unless the default is clearly better.

    cargo test --release -p tutti-simulator --test tuning -- --nocapture

That prints the figures below, in half a minute of one core. Each is a mean over 20 seeds, and less is better. In three rows the figure
is what becomes of a batch when fewer workers are left than `--workers-needed`, the *floor*. A test shows that a number is needed somewhere. It does not show that its value is the best, or that it helps everywhere.

The scenarios use three clusters. *Small* is one host, with 16 slices on 24 workers. *Plain* is 28 large slices on 32 machines. *Fine* is 85 small slices
on 12 machines. A *stand-in* is a further worker that is brought to a slice, and costs the sending of its input.

| Number | Default | Off | Scenario | Figure | With | Without |
|---|---|---|---|---|---|---|
| `gain_share_min` | 0.05 | 0 | small, calm | repeated work | 0.7% | 2.8% |
| `repeated_work_price` | 0.15 | 0 | small, calm | repeated work | 0.7% | 2.7% |
| | | 1 | plain, calm | wait | 16.6 s | 19.0 s |
| `hedge_budget_share` | 0.025 | ∞ | small, on four cores | repeated work | 2.7% | 11.4% |
| | | 0 | plain, on one host | wait | 16.6 s | 19.0 s |
| `recruiting_tasks` | 0.3 | 0 | small, calm | repeated work | 0.7% | 1.9% |
| `input_bytes_per_second` | 10^8 | ∞ | small, inputs of 4 MB | wait | 1.20 s | 2.89 s |
| `tick_gap_tasks` | 0.25 | ∞ | tasks of 4 ms, a hang | wait | 87 ms | 239 ms |
| `overdue_growth` | 3 | 0 | small, a hang | wait | 0.70 s | 3.93 s |
| `recent_pace_tasks` | 2 | 0 | small, calm | repeated work | 0.7% | 1.3% |
| | | ∞ | plain, calm | wait | 16.5 s | 17.6 s |
| `usual_pace_tasks` | 16 | 2 | fine, all slow as a batch ends | workers asked of an autoscaler | 18.9 | 24.4 |
| `cost_learning_rate` | 0.03 | 0 | small, costs wrong by up to 3 times | wait | 0.69 s | 0.90 s |
| `unused_pace_decay` | 0.05 | 0 | two workers of eight were slow long ago | wait of the 80th batch | 0.61 s | 1.02 s |
| `key_copies` | 8 | 4 | plain, calm | wait | 16.5 s | 17.6 s |
| `absence_max` | 120 s | 0 | fine, two away for 30 s | keys fetched | 0 | 57 |
| `home_gain_min` | 1.15 | 1 | small, ten calm batches | keys read from disk | 7.9 | 24.9 |
| | | ∞ | six workers join six | stand-ins a batch | 9.8 | 25.4 |
| `probe_overdue_factor` | 1.4 | ∞ | small, on four cores, a late pause | wait | 2.60 s | 2.85 s |
| `probe_gap` | 1.5 s | ∞ | a third paused while idle | a batch, below the floor | refused | admitted |
| `probe_timeout_tasks_min` | 0.3 | 0 | tasks of 4 s, 2% of messages late | stand-ins a batch | 5.3 | 13.1 |
| `down_after` | 1.5 s | ∞ | a third paused while idle | a batch, below the floor | refused | admitted |
| `hung_after_slices` | 4 | ∞ | a third hung | a batch, below the floor | refused | admitted |
| `quarantine` | 30 s | 0 | small, one worker always wrong | wait | 0.57 s | 1.05 s |
| `quiet_before_proving` | 0.3 s | ∞ | a new leader, one worker missing | wait | 2.46 s | 5.16 s |
| | | 0 | the same | repeated work | 7.1% | 22.6% |
| `quiet_before_keys` | 3 s | 0 | plain, a new cluster | time until ready | 40 s | 100 s |
| `batches_at_once` | 2 | 1 | 4 slices on 12 workers, 8 batches at once | time to drain | 2.79 s | 4.14 s |
| `cadence_margin` | 1.25 | 1 | just the workers asked for, a death in each batch | late batches of 18, on 6 seeds | 0 | 6 |
| `remeasure_after_cadences` | 10 | ∞ | a slow spell, and one worker away for 300 s | wait | 44 s | 304 s |
| `hint_share_of_shortage` | 0.125 | 0 | half away for 300 s | refusals | 34 | 299 |

## The numbers that earn least

No field was deleted, since each earns something in some scenario. These came nearest. The trials of the tick, of the
three numbers that save work and of the probe's timeout were made while busy workers could still take tasks.

- **`tick_gap_tasks`.** One tick in each task time gives the same wait as four, to within 3%, in 14 scenarios. So we tried one.
  It made one burst of 200 batches slower than proving them one by one, and failed a second test too, so it was not kept. What
  clearly matters is that the gap shrinks with the tasks.
- **Two paces.** A worker's speed is averaged twice, over 2 tasks and over 16. With only the second average, the plain cluster waits 4% longer and the others at most 2%. If the
  scheduler must lose a mechanism, this is the first.
- **`batches_at_once`.** Where one batch keeps the fleet busy, a second gains up to about 3%, and once lost 2%.
- **`gain_share_min`, `recruiting_tasks` and the price of 0.15** save work, not time. Without any one of them a calm batch
  on idle spares was up to 3% quicker.
- **`probe_timeout_tasks_min`** earns nothing when tasks are short, since a probe is judged only at the next tick anyway.
- **`hung_after_slices`** shortens no wait: `overdue_growth` has moved the work long before. It is there so that the status
  names the worker, admission stops counting it, and a batch that hangs its workers fails.

## The other constants

The constants that remain in the crate are bounds: on the leader's CPU and memory, on a worker's bytes, on what a report
may claim, or on how long something may last. Each says which. Two that were not bounds became `tick_gap_tasks` and
`hint_share_of_shortage`. A third, the span of the pace that a worker tells a new leader, was a copy of
`usual_pace_tasks`, and is gone.

## What the tests found

- **A cluster could refuse batches for ever.** Only a proof measures the workers. After one slow batch the cluster needed
  more workers than it had, and with one of them away it refused every batch, so it never learned that the slow spell was
  over. A client waited for 2,976 s, until that worker came back. Now one batch is admitted after ten cadences of refusing.
- **Planning had no bound.** With the numbers switched off one by one, a run on a crowded host never ended. A plan now
  makes at most as many moves as there are missing replies.
