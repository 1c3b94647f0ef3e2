# A thousand queues in the daemons

*2027-01-10.*

**A request pays only for the queues that are busy, and memory follows only the sets of keys in use.** So a cluster may have 1,000 queues.
`bench/many_queues.py` repeats the timings.

## The ledger

The state keeps its queues in a persistent map (`rpds`), with totals beside it, so an edit copies one queue. Each queue has a checksum of its own.
The stored form is the same, and no rule of the log changed.

An idle queue holds no room for bodies. Any queue may take half of what the others leave, or an equal share if that is more, and there is always room for one body.
A fixed share of 2 GiB would be 2 MiB. The price is that several floods at once leave the next queue little more than its one body.

## Two hundred seals at once

They changed the leader, for four reasons, each of which hid the next.

| Cause | Change |
|---|---|
| The leader started 400 executors, two for each queue | Idle executors are pooled by their set of keys, and few start at once |
| Small bodies filled every place for calls to a copy, ahead of the heartbeats | They may take 48 places |
| Every async thread blocked on the leader's lock, so even `/healthz` took 0.6 s | Tasks wait their turn without blocking a thread |
| A heartbeat seems to have waited behind the bodies for a new connection | Heartbeats have connections of their own |

Before, 88 of 199 were saved in one run. Now no run has refused any. These are with three coordinators, on a host of 32 cores whose load was about 250.

| The last id of 200, and changes of leader | Sent to the leader | Spread over the three |
|---|---|---|
| With a folder, four bursts each | 0.8 to 1.9 s, none | 1.1 to 1.8 s and none, but **once 4.9 s, with changes** |
| With three members, two bursts each | 1.7 and 2.6 s, none | **4.9 and 6.3 s, three each** |

So on that host the aim of 2 s is missed with members and with a spread burst, and the cause is not known. A spread burst begins with a stall of 0.3 to 0.6 s, which is where to look.
A profile of the leader is flat, at 8 ms a save. About a tenth of that is probably scans of the waiting batches, such as `State::waits_on`.

**On a quiet machine the aim is met: all 24 bursts were saved whole within 1.2 s, with no change of leader.** That was `6de74539`, on a virtual AMD EPYC of 32 cores, in three runs of
`bench/many_queues.py --queues 200 --bursts 2 --followers 0`. The same with `--members 3` ran beside it, and each had 16 cores.

| The last id of 200, in s | Sent to the leader | Spread over the three |
|---|---|---|
| With a folder | 0.41, 0.48, 0.51, 0.49, 0.47, 0.45 | 0.53, 0.54, 0.52, 0.61, 0.53, 0.52 |
| With three members | 0.76, 0.62, 1.20, 0.82, 0.96, 0.66 | 0.63, 0.85, 0.88, 0.95, 0.71, 0.89 |

A lone save took 14 to 19 ms with either.

On the busy host, with 128 real workers and the leader on a seventh of a core, all of 199 were saved in under 2 s. But 2 to 3 of about 130 calls of `/readyz` failed while they were proven.

## Memory

A worker keeps the sets that it used last, in a quarter of its memory beside the one that it proves. It builds any other again for its next batch.
So a set needs only to fit alone, and `queue add` refuses one that fits no worker. A coordinator drops a circuit once it has opened the set, and keeps at most 32 idle splitters.

| `random` circuits, one batch each | Before | After |
|---|---|---|
| A worker and its executors, 40 sets, `--memory 300` | 360 MiB | 262 MiB |
| The same with 120 sets | 1,044 MiB, under `--memory 800` | 267 MiB |
| The leader with 120 sets | | 23 MiB, and 132 in executors |

## Followers and views

A follower asks `/outcomes?wait=`, and is woken only by its own queue. `?alone=true` gives the status of one queue. `tutti status` and the dashboard show a few rows, and
the dashboard finds the others by name.

## Timings

Each is the median of one run, at a load of 150 to 290. So differences of two times in a wait are noise.

| | One queue | 1,000 queues |
|---|---|---|
| A lone save | 69 ms | 38 ms |
| The status of one queue | 5 ms | 6 ms |
| The whole status | 4 ms | 39 ms |
| A batch of 4,096 slices on 1,000 hollow workers. With 1,000 queues, their status is read without pause | 3.1 s | 1.5 s |
| The leader's CPU time for that batch | 1.04 s | 1.36 s |

The noise hides whether that wait stays within a tenth, and `/metrics` was not read meanwhile. Beside 1,000 idle followers of 100 queues, a save took 36 ms, against 33.

**On the quiet machine, the idle queues add nothing to that wait.** `tutti-hollow --workers 1000 --slices 4096 --trials 5 --threads 8` ran three times on 16 cores, and on the other 16
with `--idle-queues 999 --read-status`. Each figure is a run's median. The arithmetic takes 0.61 s, and about ten statuses were read during a batch.

| | One queue | 1,000 queues |
|---|---|---|
| The wait, in s | 0.97, 0.93, 0.94 | 0.95, 0.95, 0.93 |
| The worst of all 15 waits | 1.00 | 0.96 |
| The leader's CPU-seconds | 1.98, 1.93, 1.90 | 2.06, 2.09, 1.89 |
| The leader's peak, in MiB | 148, 145, 147 | 159, 159, 162 |

## What still follows the count of queues

- The operator's whole status, and `/metrics`. They take at most a share of the leader's time, and serve a copy between readings.
- Each pack of the archive holds the whole state, and `--mark-file` holds every queue's last id.
- The watchdog and a coordinator's check for new keys, once a second.
