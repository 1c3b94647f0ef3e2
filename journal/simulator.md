# The real scheduler runs in a deterministic simulator

*Begun on 2027-01-04, and last changed on 2027-01-09.*

**The scheduler and each worker's agenda do no I/O, so a simulator runs that very code, with the ledger's logic, on a virtual
clock and under faults that are drawn from a seed.** The bugs are where three things go wrong at once, and only millions of faults
that can be replayed find them. The price is that every decision must live in a pure state machine, and that the prover is a
model: the simulator has [misjudged designs](balancing.md#what-went-wrong-on-the-way), and sees no socket or disk. Its *referee*
checks [the promises](../ARCHITECTURE.md#the-promises), P1 to P8.

Below, a *term* is one coordinator's time as leader; the *combiner* is the leader's part of the prover, which adds up the replies;
and the *cadence* is how often a batch is expected.

## The problem

Real processes give a few hundred faults an hour, and none of them twice. The scheduler's bugs are in the corners where
three things go wrong at once, so it needed millions of faults and a way to see one again.

    cargo run --release -p tutti-simulator -- chaos --seeds 10000
    cargo run --release -p tutti-simulator -- replay 8371

## What is real

The scheduler, every worker's agenda, their messages' encoding, and the ledger's logic with its elections. The prover
and the combiner are models: a reply is a hash of what the real one depends on, and a wrong one is noticed no sooner
than the real combiner could. The daemons, TLS, etcd and its guard are not there; the fault harness covers those.

The worker's half of the conversation lives in the scheduler's crate for this reason. Had it been part of the daemon,
the simulator would have tested a copy, and several of the bugs below were on that side.

## One clock or two

The ledger is async. Running everything as tokio tasks on paused time would be simplest, but tokio's timers tick in
milliseconds, and a step of an MSM at 2^16 rows is three. So workers and links are plain state on a queue of timed
steps, and only the ledger's calls are tasks, on a paused clock that the queue keeps in step. A seed takes about 17 ms
of one core; 3,000 run with the tests.

## What a seed draws

1 to 16 slices on 1 to 33 workers (`--workers` sets any size), one or three coordinators, MSMs of 1 to 200 ms, nominal
costs that are wrong by up to four times, and tight or loose limits. Valid and invalid batches, one by one or all at
once. Workers are killed (with or without their disks, with or without closing their connections), paused, cut off,
slowed and drained, their keys rot, and they lie in six ways. Leaders are killed, paused and cut off from the store,
which makes rivals. Messages are delayed and repeated, and reports overtake each other; orders on one connection keep
their order, as TLS ensures. The store fails, fills, and applies writes late or twice. Each seed uses only some kinds
of fault, so that the loud ones do not hide the quiet ones.

## What is checked

| | |
|---|---|
| P1 | an id belongs to one batch and gets an outcome; after the faults, every worker is ready again and holds no run |
| P2 | each proof equals the one worked out from the batch and the id alone |
| P3 | outcomes come in order and never change; no deposed leader moves the ledger |
| P4 | no worker writes more than 4,096 bytes for a slice |
| P5 | no process computes an MSM twice, and no leader asks for a reply that it has |
| P6 | the backlog and everybody's memory stay bounded; an idle leader admits nothing once too many have been away for 7 s |
| P8 | no valid batch fails, none fails on one worker's word, and only a process that lied is quarantined |

P4 and P5 are waived once a worker has lied. P7 has tests of its own, on the virtual clock. With the fencing or the
verification left out, the checks must fail, and a test sees that they do.

## What it found in the first scheduler

[queues.md](queues.md#in-the-simulator) and [streaming.md](streaming.md#in-the-simulator) have what it found in those features.
The first 10,000 seeds had 50 failures, from code that would have passed any test we had thought of. None was a wrong proof:
verifying before publishing leaves the scheduler only ways to be slow or stuck.

| Seeds | Bug |
|---|---|
| 471 | a worker whose prover failed was asked again for ever |
| 1675, 7653 | a sole holder that lost its key while draining or in doubt was never told to fetch it |
| 4723, 8300 | a key that arrived during a change of leader was never counted |
| 8371 | a batch that finished before an earlier id was forgotten too soon, so a new leader redid its MSMs |
| 8095, 9514, 3589 | second opinions that could not be had ([wrong-replies.md](wrong-replies.md)) |
| 4940, 11090, 1659 | old news taken for life, and a loop of key evictions ([byte-budget.md](byte-budget.md)) |
| 5, with `--workers 2000` | one worker was told to fetch hundreds of keys, and reported each again at every new order |

It missed two things that real processes showed: how wild timings are on an overloaded host
([balancing.md](balancing.md#rejected-one-slice-to-a-machine-with-rationed-help)), and blame passing to a restarted worker
([wrong-replies.md](wrong-replies.md)).

## 100,000 seeds, after work stealing

*2027-01-05, at `873b79d`.* Of 50,000 seeds of `chaos` and 50,000 of `chaos --mayhem`, five failed. None lost a batch or gave a wrong proof.

| `tutti-simulator replay …` | What it said | The cause | What changed |
|---|---|---|---|
| `20032575`, `21031510 --mayhem`, `21048699 --mayhem` | a worker computed one MSM twice | A worker lost a key, and a new leader then had it discard its replies for that slice. | The replies stay. |
| `21008460 --mayhem` | a batch was admitted with too few workers | A partition held up a worker's inventory for 11 s, and it had died meanwhile. | A worker that joins in the middle of a term counts once it has answered a probe. |
| `20049972` | a batch is stuck | The only worker lied again after each quarantine. The referee counted the time from when the worker was *set* to lie. | The referee was wrong: a lie is a fault when it is told, unless the worker lies for ever and others can outvote it. |

## 200,000 new seeds

These are 50,000 each of `chaos` from 40000000 and 50000000, and of `chaos --mayhem` from 41000000 and 51000000. Eight failed, and
each is now a test. None lost a batch or gave a wrong proof. All 200,000 pass at f09d652.

| `tutti-simulator replay …` | What it said | The cause | The fix |
|---|---|---|---|
| `40042261`, `40008759` | a batch is stuck | The only worker refused a slice before its new leader had read the batch. The leader ignored that, went on believing that the worker had the input, and called it hung. | The leader hears it (c2de515). |
| `41026428 --mayhem`, `41035481 --mayhem` | a worker computed one MSM twice | A worker that had refused one slice was told, when it reconnected, to discard its other slices too. | It discards only those in dispute (c2de515). |
| `41034017 --mayhem` | a batch is stuck | Of six workers, one lies for ever and four are draining. The sixth has as many keys as it may, so three slices have only the liar. | As a last resort, a draining worker fetches a key (ce1b412, dae77b5). |
| `40006466`, `41012383 --mayhem` | the cluster never became whole again | A client whose acknowledgement was lost sent its batch again, after the last outcome. That earned a liar a quarantine of 960 s, which the referee's deadline did not allow for. | The referee was wrong. It now counts from that quarantine's start. |
| `51003348 --mayhem` | a worker wrote 4,648 bytes for no slice | Cut off for 93 s, it then answered the orders of a batch that had ended meanwhile. The referee charged those bytes to the next batch. | The referee was wrong. Late bytes now count against their own batch. |

A second reading found both changes to the referee a little too loose, and we tightened each (d02613a). We then planted
bugs, and ran each on 3,000 seeds. Three in quarantine were caught on exactly the same seeds as before. Six that send too much
were caught at least as often: a late report of 5 KB on 671 seeds, against 221.

## The model of the prover's tasks

*2027-01-05.* The model has the prover's [17 tasks](quotient.md), with the costs that `cargo run --example share` measures. It also
has the payment circuit's two kinds of slice, and the dearer tasks of a worker whose memory is full. On machines that we fitted to a
real fleet of 32, at the load of 512, it gives:

| | The wait, s | Its five rounds, s | Stand-ins | The busiest worker's bytes, before [deltas](byte-budget.md#values-are-sent-as-deltas) |
|---|---|---|---|---|
| real | 10.4 to 10.8 | 2.3, 1.25, 5.2, 0.18, 1.6 | 115 to 137 | 17,900 to 19,600 |
| simulated | 10.5 | 2.2, 1.26, 5.6, 0.18, 1.3 | 90 | 17,700, and 20,500 at most |

For a while we kept an older model of 15 tasks, since some margins in `tests/tuning.rs` did not hold with the 17. We thought that the
scheduler's numbers needed tuning again. That was a wrong guess: in a sweep of each, no other value was better by more than the noise.

- **A slice now costs 13 MSMs, not 15.7,** so every scenario had become a sixth shorter, and one test's pause came after its batch
  had ended. The simulated MSMs are now longer by as much, and each fault strikes where it did.
- **`recruiting_tasks` and `cost_learning_rate` are judged by what they save:** stand-ins and repeated work. Their old margins now come out
  at 1.2 where 1.3 was asked, and 1.08 to 1.12 where 1.12 was. Without the first, waits are up to 1.7% shorter, but workers send more bytes.
- **`recent_pace_tasks` lost one of its two checks.** Against going by the last task alone, it now saves only a tenth of the repeated work.
  We keep it, since real tasks can take no time at all, and it still shortens the wait by 7% against a pace that never changes.
- **Two tests passed only by luck.** One compared the stand-ins of two runs, which a mere reconnection moved between 11 and 31. The other compared
  two waits on four machines. Both now have no noisy neighbours, and their limits are the same.

New seeds under this model found one deadlock, `replay 101789 --rollups`. The only worker hung across two changes of leader. When it recovered, its memory
was full of batches that an earlier leader had given it, which waited for their challenges. The new leader asks a hung worker for nothing, so
it never sent those. The worker had no room for the one batch that it had been asked for, finished no task, and so counted as hung for ever. Now a hung worker is asked
for whatever no other holder can take. We could have let the worker evict the runs that its leader has not mentioned, but every failover would then rebuild witnesses.

## 110,000 more seeds

*At `4a1f9a6b`.* These were 30,000 each of `--mayhem`, `--mayhem --crashing-checks` and `--rollups`, and 20,000 of `--streams`. Four failed.
None lost a batch or gave a wrong proof.

| `tutti-simulator replay …` | What it said | The cause | What changed |
|---|---|---|---|
| `7002146 --mayhem --crashing-checks`, `7517641 --streams` | a worker is in quarantine but never lied | The only worker's link broke nine times in one batch, so the leader took it to flap. | Now [a suspension](bugs/flapping-worker.md#a-bad-link-is-not-the-workers-fault). We tried a referee that allows it, but that was less strict, so these seeds still fail. |
| `7207880 --rollups` | a batch is stuck | A late report hid a run that a crash had dropped. | [The inputs are sent again.](bugs/late-report-hid-a-dropped-run.md) |
| `7518290 --streams` | a leader holds too many batches | A queue was removed and added again during a save. | [That save keeps its place.](bugs/returning-queue-passed-its-backlog.md) |

## 200,000 new seeds on the last scheduler

*At `d8f8e9c5`.* None lost a batch, gave a wrong proof or got stuck. Two failed, and are not fixed.

| Draw | First seed | Seeds | Failures |
|---|---|---|---|
| plain | 9000000 | 50,000 | none |
| `--mayhem` | 9100000 | 40,000 | none |
| `--mayhem --crashing-checks` | 9200000 | 30,000 | none |
| `--rollups` | 9300000 | 40,000 | `9335120`: [reports of keys passed the byte budget](bugs/key-reports-pass-the-byte-budget.md) |
| `--streams` | 9400000 | 40,000 | `9425374`: the same |

As many ran from 8000000 on the scheduler of `a3831346`, with the referee that we then took back. One failed: `8310461 --rollups`, with
[a ninth replay](bugs/replays-pass-the-byte-budget.md).

## Lost disks, and the archive

*2027-01-08.*

    cargo run --release -p tutti-simulator -- chaos --disasters --seeds 100000

This draw gives the ledger its real [archive](etcd-ledger/archive.md), over a model of an object store. The ledger is a lone coordinator's, or a
replicated one under two or three. At any instant the store is emptied or put back, with its coordinators dead or running on, and
workers come back under new names. A *twin*, one more coordinator on a copy of the store, runs beside it. The archive is down, full or slow,
loses answers, applies writes late or twice, goes back, or has a bit flipped. Clients name their ids in four seeds of ten. One seed in 25 is
long enough to prune, and one in 400 to trim the log. A seed takes about 40 ms of one core; 600 run with the tests.

**The store is no longer the truth,** since a change that the archive lacks may be taken back. So clients read through random coordinators, and no
answer may deny what was told before its question was asked. A halt is a failure too. At the end no body may be left in the archive, and
everything is asked again: of the cluster, and of an empty store with a copy of the archive.

**What loses data by design is kept out.** A fault waits while it would join a loss of the disks to an archive that has gone back or is
damaged, or, for a replicated ledger, that fails or is behind. No fault takes pruned outcomes, which have one copy. A replicated leader that
has a twin is paused for at most 1.3 s, because the model stalls a frozen process's calls but not its timers.

**Of 100,000 seeds from 2000000, at `dc14ff0b`, none lost anything for good or reused an id. Eight failed:**

| `tutti-simulator replay … --disasters` | What it said | The cause |
|---|---|---|
| 2047575, 2048946, 2062082, 2066909 | a queue that had ids does not exist | The store was lost, imported and lost again within one read. (The last two were not traced.) |
| 2047634, 2055894 | a batch is stuck | A dead process's entry landed in an archive that had just gone back, so a lone store is behind a log that cannot be replayed. |
| 2052485 | a batch is stuck | An entry was damaged before the lone store had noted its slot, after the archive had gone back. |
| 2059303 | a batch is stuck | An import took a lone term's seat. With a full backlog it never wrote again, and so never noticed. |

The first and the last of those causes were then fixed. **The same 100,000 seeds at `e171fb74` reused no id, and two failed.** Each needs faults of both kinds, or several of the archive, within a second, and each is a known issue:

| Seed | What happened |
|---|---|
| 2042050 | The store went back, and the archive was then damaged twice and went back twice. A batch was left with its body in neither, and waits for a cancel. That is a loss, and the draw should have kept it out. |
| 2036529 | The archive went back twice, and its new last entry was then damaged. The lone coordinator answers 503 until a restore with `--last-id`. |

No seed is pinned as an expected failure, since every change to the ledger's calls gives the seeds other courses.

### What it found

The first 1,000 seeds had 27 failures, of which 10 were the simulator's own. Nearly every bug had one shape: **two calls to the store, and a store that went back between them.**
The seeds are those of the draft that found each bug, and take other courses now.

| Seeds | Bug | Fix |
|---|---|---|
| 355, 679 | A change that did not read back was taken for a flipped bit, and written again onto a store that had gone back. That store then seemed level, and had a hole for good. | The revision is checked first. |
| 16864, 14845 | The store went back during an import, which then opened it with a hole. | Each bulk write checks the one before it. |
| 119300, 100865 | An idempotency key was read before the comparison that took its record back. The client was told another batch's id. | It is read again afterwards. |
| 5403, 1875 | A paused leader took its expired timer for a failing archive, and acknowledged beside its twin. | It tries twice. |
| 12763, 106447 | A body's chunks were lost just before its id was given, and the batch was stuck. | The archive's copy serves. |
| 5421, 1008677 | A given id was called forgotten. | That answer needs a pruning or a restore to show for it. |
| 16, 62 | A ledger that the archive could mend was halted, on an old probe or a failed one. | No halt without a new probe. |
| 103870, 309407 | An import brought back the very keys that a reader had read, so its evidence from in between halted the ledger for good. | The evidence is read again. |
| 10148 | A late bid took the seat of a store that had gone back into an import, which nobody could then finish. | The import begins again. |
| 303773 | An entry was damaged before the store had noted its slot, after the archive had gone back. | None: the ledger serves on without the archive, and says why. |

### Whether the checks can fail

| Planted bug | Seeds that fail |
|---|---|
| no archive | a test finds both a denied id and a reused one within 200 |
| an import leaves out the idempotency keys | 200 of 200 |
| stray bodies are never deleted | 15 of 40 |
| an import leaves out the revocations | 33 of 200 |
| a change is acknowledged while its entry is on its way | 2 of 200 |
| a read does not wait for the archive | 13 of 3,000 |
| a second writer may take a slot | no reused id in 5,000 |

The last is a blind spot of this draw. Workers follow one leader, so a leader and its twin seldom give out an id in the same instant, and the probe
before each write stops the rest. [`--restores`](#backups-restores-and-faults-of-both-places) finds it. No seed reaches a body of several parts, or
a listing that is not atomic.

## Property tests have a fixed seed

proptest draws new cases on each run unless it is told otherwise. That finds more over time, but a test can then fail on a
change that has nothing to do with it. `.cargo/config.toml` fixes the seed, and `PROPTEST_RNG_SEED` overrides it.

Five crates each had their own function to damage a decoder's input. They now share one strategy, `tutti_testing::damaged`,
which does every kind of damage that any of them did. The tests of JSON, of a link's frames, of the ledger's files and of
the HTTP API keep their own.

The wider strategy at once failed a test which said that no damaged batch of the `random` circuit is valid. The test was
wrong: a run of 64 zeros can cover both ends of a value that is copied between two slices, and that is another valid batch.
It now allows just that.

## Each of the scheduler's numbers has a test

*2027-01-04.*

**A tuning constant stays only if a simulated scenario is clearly worse without it.** A scheduler collects numbers, and after a
while nobody knows which of them matter. The price is that a change to the scheduler or to the model of the prover can break a
margin, and the number must then be tuned again.

Each field of
[`Tuning`](../crates/scheduler/src/tuning.rs) has a test of the same name, which runs one scenario in the simulator with
the default and with the field switched off, and fails unless the default is clearly better.

    cargo test --release -p tutti-simulator --test tuning -- --nocapture

That prints the figures below, in half a minute of one core. Each is a mean over 20 seeds, and less is better. In three rows the
figure is what becomes of a batch when fewer workers are left than `--workers-needed`, the *floor*. A test shows that a number is
needed somewhere. It does not show that its value is the best, or that it helps everywhere.

The scenarios use three clusters. *Small* is one host, with 16 slices on 24 workers. *Plain* is 28 large slices on 32 machines.
*Fine* is 85 small slices on 12 machines. A *stand-in* is a further worker that is brought to a slice, and costs the sending of
its input.

| Number | Default | Off | Scenario | Figure | With | Without |
|---|---|---|---|---|---|---|
| `gain_share_min` | 0.05 | 0 | small, calm | repeated work | 1.4% | 2.4% |
| `repeated_work_price` | 0.15 | 0 | small, calm | repeated work | 1.4% | 2.7% |
| | | 1 | plain, calm | wait | 16.2 s | 19.2 s |
| `hedge_budget_share` | 0.025 | ∞ | small, on four cores | repeated work | 2.7% | 7.0% |
| | | 0 | plain, on one host | wait | 16.6 s | 19.2 s |
| `recruiting_tasks` | 0.3 | 0 | plain, calm | stand-ins a batch | 8.5 | 11.9 |
| `input_bytes_per_second` | 10^8 | ∞ | small, inputs of 4 MB | wait | 1.15 s | 3.24 s |
| `tick_gap_tasks` | 0.25 | ∞ | tasks of 4 ms, a hang | wait | 78 ms | 267 ms |
| `overdue_growth` | 3 | 0 | small, a hang | wait | 0.73 s | 5.62 s |
| `recent_pace_tasks` | 2 | ∞ | plain, calm | wait | 16.4 s | 17.6 s |
| `usual_pace_tasks` | 16 | 2 | fine, all slow as a batch ends | workers asked of an autoscaler | 17.8 | 24.3 |
| `cost_learning_rate` | 0.03 | 0 | small, costs wrong by up to 3 times | repeated work | 2.9% | 6.2% |
| `unused_pace_decay` | 0.05 | 0 | two workers of eight were slow long ago | wait of the 80th batch | 0.60 s | 1.00 s |
| `key_copies` | 8 | 4 | plain, calm | wait | 16.4 s | 17.8 s |
| `absence_max` | 120 s | 0 | fine, two away for 30 s | keys fetched | 0 | 76 |
| `home_gain_min` | 1.15 | 1 | small, ten calm batches | keys read from disk | 3.7 | 24.4 |
| | | ∞ | six workers join six | stand-ins a batch | 12.8 | 30.8 |
| `probe_overdue_factor` | 1.4 | ∞ | tasks of 4 ms, a key's only holder paused | wait | 1.61 s | 3.10 s |
| `crowded_load` | 0.97 | ∞ | four rollups fill four steady machines, and a round takes 0.4 s to combine | wait from the fifth seal | 10.4 s | 14.5 s |
| `probe_gap` | 1.5 s | ∞ | a third paused while idle | a batch, below the floor | refused | admitted |
| `probe_timeout_tasks_min` | 0.3 | 0 | tasks of 4 s, 2% of messages late | stand-ins a batch | 17.8 | 45.5 |
| `down_after` | 1.5 s | ∞ | a third paused while idle | a batch, below the floor | refused | admitted |
| `hung_after_slices` | 4 | ∞ | a third hung | a batch, below the floor | refused | admitted |
| `quarantine` | 30 s | 0 | small, one worker always wrong | wait | 0.62 s | 1.13 s |
| `quiet_before_proving` | 0.3 s | ∞ | a new leader, one worker missing | wait | 2.43 s | 5.14 s |
| | | 0 | the same | repeated work | 6.2% | 21.1% |
| `quiet_before_keys` | 3 s | 0 | plain, a new cluster | time until ready | 46 s | 88 s |
| `batches_at_once` | 2 | 1 | 4 slices on 12 workers, 8 batches at once | time to drain | 2.66 s | 4.01 s |
| `cadence_margin` | 1.25 | 1 | just the workers asked for, a death in each batch | late batches of 18, on 6 seeds | 0 | 7 |
| `remeasure_after_cadences` | 0.5 | ∞ | two slow batches, and three workers away for 300 s | wait | 4.8 s | 287 s |
| `hint_share_of_shortage` | 0.125 | 0 | half away for 300 s | refusals | 34 | 299 |

### The numbers that earn least

No field was deleted, since each earns something in some scenario. These came nearest. The trials of the tick, of the
three numbers that save work and of the probe's timeout were made while busy workers could still take tasks.

- **`probe_overdue_factor` and `crowded_load`.** In their first tests each gained under 7% against a bound of 5%, over 200 and 64 seeds, so any retiming could fail them.
  Hedging hides one paused worker: in two dozen variants of the first test the probe gained at most 4%. The probe counts where hedging cannot help, as when no other worker has the key (1.9 times), or half the fleet pauses (1.0 to 10 times).
  `crowded_load` counts only where the load is close to the fleet's limit. With steady machines it gains 9% at 6 ms for combining a round, 18% at 0.1 s and 39% at 0.4 s, and it costs the first batch 7%.
  The tests now have those cases, with bounds of 1.5 and 1.2. A seed moves either figure by about 1%.
- **Their margins,** and two more tests', over twelve separate sets of seeds. Every seed's figure is the same on one, three and eight threads, so only a change of the code can fail them.

  | Test | Seeds | Bound | Gain, from the worst set to the best |
  |---|---|---|---|
  | `crowded_load` | 4 | 1.2 | 1.37 to 1.40 |
  | `probe_overdue_factor` | 20 | 1.5 | 1.92 to 1.93 |
  | `usual_pace_tasks`, the workers wanted | 20 | 1.12 | 1.36 to 1.40 |
  | `usual_pace_tasks`, the homes | 8 | 1.1 | 1.17 to 1.27 |
  | `wide_slices_per_core`, as a mean | 8 | 1.05 | 0.93 to 1.25 |

  The last was unsound. The field gains in 78 seeds of 96, but about one seed in ten takes half as long again, with it or without. Resampled, a mean of 8 seeds misses the bound 18% of the time, and one of 32 still 4%.
  The test now takes the median of 24, with the same case and bound. That gains 1.15 (1.13 over all 96), and misses under 0.1% of the time. It says nothing of the slow seeds, whose cause is not known.
- **`tick_gap_tasks`.** One tick in each task time gives the same wait as four, to within 3%, in 14 scenarios. So we tried one.
  It made one burst of 200 batches slower than proving them one by one, and failed a second test too, so it was not kept. What
  clearly matters is that the gap shrinks with the tasks.
- **Two paces.** A worker's speed is averaged twice, over 2 tasks and over 16. With only the second average, the plain cluster
  waits 4% longer and the others at most 2%. If the scheduler must lose a mechanism, this is the first.
- **`batches_at_once`.** Where one batch keeps the fleet busy, a second gains up to about 3%, and once lost 2%.
- **`gain_share_min`, `recruiting_tasks` and the price of 0.15** save work, not time. Without any one of them a calm batch
  on idle spares was up to 3% quicker.
- **`probe_timeout_tasks_min`** earns nothing when tasks are short, since a probe is judged only at the next tick anyway.
- **`hung_after_slices`** shortens no wait: `overdue_growth` has moved the work long before. It is there so that the status
  names the worker, admission stops counting it, and a batch that hangs its workers fails.

### The other constants

The constants that remain in the crate are bounds: on the leader's CPU and memory, on a worker's bytes, on what a report
may claim, or on how long something may last. Each says which. Two that were not bounds became `tick_gap_tasks` and
`hint_share_of_shortage`. A third, the span of the pace that a worker tells a new leader, was a copy of
`usual_pace_tasks`, and is gone.

### A bug that the tests found

**Planning had no bound.** With the numbers switched off one by one, a run on a crowded host never ended. A plan now
  makes at most as many moves as there are missing replies.

## 200,000 new seeds with zones, churn and an archive

*At `9479e111`.* Four failed, and are known issues. None of those four is a lost batch, a wrong proof or a stall, though a run ends at its first violation.

| Draw | First seed | Seeds | Failures |
|---|---|---|---|
| `--zones` | 90000000 | 25,000 | `90003316`: a reply that the leader has is asked for again |
| `--churn` | 90100000 | 25,000 | `90101778`: a new worker's reports of keys pass the byte budget |
| `--churn --groups` | 90200000 | 15,000 | none |
| `--streams --groups` | 90300000 | 15,000 | `90300128`: as the first |
| `--rollups` | 90400000 | 15,000 | none |
| `--disasters` | 90500000 | 35,000 | none |
| `--mayhem --groups` | 90600000 | 15,000 | none |
| `--mayhem --crashing-checks` | 90700000 | 15,000 | `90705276`: as the first, whose cause we have not found |
| plain | 90800000 | 40,000 | none |

## Backups, restores, and faults of both places

This simulation went with the ledger that it tested. [The worlds now run the one log](one-log/simulator.md).

*2027-01-09.*

    cargo run --release -p tutti-simulator -- chaos --restores --seeds 8000

`--disasters` keeps out every pair of faults that can lose data, and most of the ledger's bugs were in those pairs. `--restores` draws them. The disks are lost or go back, before or after the archive is damaged, goes back,
is unmounted or fails. Pruned outcomes and their second copies rot. A leader is resumed beside a twin, a standby has an old copy of the archive, and a coordinator runs on a trial restore. An operator takes real backups,
restores with or without one, is cut short, backs up the restored ledger, and restores again. A seed takes about 0.1 s of one core; 400 run with the tests.

**It is a second world, with no fleet.** The first world's referee assumes that nothing is lost, and its workers follow one leader, which hid the planted bug in conditional writes.

**What is real** is the ledger, with its backups and recovery. The coordinator's decisions about the ledger, and those of `tutti ledger`, sit beside sockets and files, so the simulator has a copy of their calls.
The guard's plan is pure, but decides on etcd's logs, of which the simulator has no model; `guard/src/plan/model.rs` tests it. There is one queue, no chain, no change of keys, and no mark outlasts its process.

**The referee finds sound copies by itself.** Each record, body, seed and outcome carries a tag, and it searches the undamaged bytes of every place for those, before and after each fault. What a client was told must show,
unchanged, unless faults of both places left no copy. An id belongs to one batch, and each proof has its drawn seed. After faults of both places, any earlier cancel or idempotency key is excused.

The first referee counted more as a copy, and we narrowed it after seeds had failed. These no longer count: a state with no sound entry, which is [a known issue](bugs/restore-overlooks-sound-pieces.md);
a body in the store with no record there; and a body that was due for deletion when its outcome was destroyed. A list may be refused if one of its ids is gone, and a repeat may show as lost if its first upload was destroyed.

Three planted bugs must be found: an archive with no conditional writes, a proof with zeros for a missing seed, and a restore that ignores its backup.

### 200,000 new seeds

*On `e218c0a0`, with the changes of `7e3bd4c7` and `b33572c4`.* So they did not run on the later changes to recovery or to the scheduler, nor with a strict byte budget.

| Draw | First seed | Seeds | Failures |
|---|---|---|---|
| `--disasters` | 320000000 | 35,000 | 2 |
| plain | 321000000 and 329000000 | 60,000 each | 1 |
| `--mayhem --crashing-checks` | 322000000 | 15,000 | none |
| `--restores` | 323000000 | 8,000 | 11 |
| `--rollups`, `--streams --groups`, `--zones`, `--churn` | 324000000, 325000000, 326000000, 327000000 | 3,000 each | none |
| `--mayhem --groups` | 328000000 | 10,000 | none |

The causes are read from the traces. The ledger's seeds take other courses after any change to its calls, so its open bugs have tests of their own.

| Seeds | What happened | Now |
|---|---|---|
| 320032873 | [A queue stayed stopped.](bugs/mended-queue-stayed-stopped.md) | Fixed |
| 320007544 | The store went back during an upload, and the archive's copy of that body was then damaged. The ledger said that the body was lost. | Both copies were destroyed, which this draw should keep out. Not pinned |
| 321033199 | A worker that restarted three times in 12 ms was taken for its own namesake, and got no work. | [Fixed](bugs/dead-process-kept-its-successors-name.md) |
| 323001725, 323002138, 323006496, 323007215 | [Only old entries of the log had a pruned outcome.](bugs/restore-overlooks-sound-pieces.md) | Known issue |
| 323001427, 323005616, 323005978, 323006076 | [A state had no sound entry.](bugs/restore-overlooks-sound-pieces.md) The second also showed [a stall](bugs/restored-ledger-had-no-binding.md), which is fixed. | Known issue |
| 323005658 | [A backup brought back a batch that had been taken back.](bugs/restore-overlooks-sound-pieces.md) | Known issue |
| 323005498, 323006615 | The referee counted a body that was garbage. | The referee is narrowed, as above |

The referee still takes the body of a refused upload for a copy of the same batch's saved one. That fails about one seed in 8,000.

### 4,000 seeds on the last recovery

Three seeds of `--restores` had failed on an earlier build, and nobody had read them: 3424 with a loss, and 923 and 3352 with stalls. On `d77356d2` the first two pass. That shows no fix, since seeds take other courses after any change to the ledger's calls, and their old traces were not kept.

Seed 3352 still stalled. Old disks came back after a restore, with a batch of which no client had been told, and whose id had since gone to another. The ledger halted, as the manual says, since nothing shows that the batch was never acknowledged.
The simulator's operator cured a halt only after a loss in both places, and so never ran the restore. We had it cure this halt too. A second reader showed that a false halt would then pass, so that is undone, and such a seed fails.

A restore now [corrects one bad bit](bugs/one-bad-bit-in-a-last-copy.md), so a damaged file gets two. At `67b1bb51`, which still cured that halt, two of the seeds below 4,000 fail:

| Seed | What happened | Now |
|---|---|---|
| 1209 | [Only old entries of the log had a pruned outcome.](bugs/restore-overlooks-sound-pieces.md) | Known issue |
| 3940 | [A backup's cancel denied a proof that a lost ledger had published.](bugs/backups-cancel-denies-a-lost-proof.md) | Known issue |
