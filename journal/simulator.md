# The simulator

> **History.** The simulator remains, but the bugs and figures here are the first scheduler's. Tasks and work stealing
> replaced its pieces. [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md)
> the reasons.

Real processes give a few hundred faults an hour, and none of them twice. The scheduler's bugs are in the corners where
three things go wrong at once, so it needed millions of faults and a way to see one again.

    cargo run --release -p tutti-simulator -- chaos --seeds 10000
    cargo run --release -p tutti-simulator -- replay 8371

## What is real
The scheduler, every worker's agenda, their messages' encoding, and the ledger's logic with its elections. The prover
and the combiner are models: a piece is a hash of what the real one depends on, and a wrong one is noticed no sooner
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

## What it found
The first 10,000 seeds had 50 failures, from code that would have passed any test we had thought of. None was a wrong
proof: verifying before publishing leaves the scheduler only ways to be slow or stuck.

| Seeds | Bug |
|---|---|
| 471 | a worker whose prover failed was asked again for ever |
| 1675, 7653 | a sole holder that lost its key while draining or in doubt was never told to fetch it |
| 4723, 8300 | a key that arrived during a change of leader was never counted |
| 8371 | a batch that finished before an earlier id was forgotten too soon, so a new leader redid its MSMs |
| 8095, 9514, 3589 | second opinions that could not be had (wrong-replies.md) |
| 4940, 11090, 1659 | old news taken for life, and a loop of key evictions (byte-budget.md) |
| 5, with `--workers 2000` | one worker was told to fetch hundreds of keys, and reported each again at every new order |

It missed two things that real processes showed: how wild timings are on an overloaded host (stragglers.md), and blame
passing to a restarted worker (wrong-replies.md).

## 100,000 seeds at 873b79d
Of 50,000 seeds of `chaos` and 50,000 of `chaos --mayhem`, five failed. None lost a batch or gave a wrong proof.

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

Someone else checked both changes to the referee, found each a little too loose, and tightened it (d02613a). They then planted bugs, and ran each on
3,000 seeds. Three in quarantine were caught on exactly the same seeds as before. Six that send too much were caught at least as often: a late report of 5 KB on 671 seeds,
against 221.
