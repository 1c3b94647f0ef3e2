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

So on that host the aim of 2 s is missed with members and with a spread burst, for [two more reasons](#a-busy-leader-was-taken-for-a-slow-machine).

**On a quiet machine the aim is met: all 24 bursts were saved whole within 1.2 s, with no change of leader.** That was `6de74539`, on a virtual AMD EPYC of 32 cores, in three runs of
`bench/many_queues.py --queues 200 --bursts 2 --followers 0`. The same with `--members 3` ran beside it, and each had 16 cores.

| The last id of 200, in s | Sent to the leader | Spread over the three |
|---|---|---|
| With a folder | 0.41, 0.48, 0.51, 0.49, 0.47, 0.45 | 0.53, 0.54, 0.52, 0.61, 0.53, 0.52 |
| With three members | 0.76, 0.62, 1.20, 0.82, 0.96, 0.66 | 0.63, 0.85, 0.88, 0.95, 0.71, 0.89 |

A lone save took 14 to 19 ms with either.

On the busy host, with 128 real workers and the leader on a seventh of a core, all of 199 were saved in under 2 s. But 2 to 3 of about 130 calls of `/readyz` failed while they were proven.

### A busy leader was taken for a slow machine

The standbys' logs said that the leader's machine was slow, or that it was silent. Two cores for each coordinator showed that in half of all bursts.

- **Heartbeats shared their threads with the uploads,** so each waited behind the whole burst. The ledger's own tasks, and the mirror's answers, now have threads of their own.
  So does the probe of the archive, on which `/readyz` depends. The price is that a leader whose other threads are all stuck goes on sending heartbeats, until its watchdog restarts it after 20 s.
- **Each handshake cost the leader about 4 ms,** and a standby makes one for each upload that it passes on. The keys were on P-384, only because that is the library's default. New credentials are on P-256,
  which matches the strength of the key exchange. Older ones still work, and are as slow as before until they are rotated.

Each row has bursts of 200 tiny batches, spread over three coordinators of two cores each, with three members. The old program ran beside each new one, and once alone, at a load of 115 to 390.

| | Bursts that changed the leader | Bursts with refusals | The last answer, in s |
|---|---|---|---|
| Before | 14 of 24 | 2 | 1.4 to 11.2 |
| Only the ledger's threads | 1 of 8 | 0 | 2.4 to 3.7 |
| With P-256, and the changes of the next section | 0 of 12 | 0 | 1.0 to 2.5 |

Passing uploads on over kept connections would spare the handshakes altogether. It was not built, since a request on a connection that had died unnoticed would be in doubt, where today it is known to be undelivered.

Four outside checks then held, at a load of 100 to 310: bursts of 200 with a folder and with members, a burst on 128 workers with no failed `/readyz`, 40 sets of keys in a worker's memory, and `/metrics` beside 512 workers.
The old program had failed one of them, the spread burst with members, at a load of 100 to 180. Its `/readyz` did not fail this time, so the cause of that failure is only inferred.

## A thousand seals at once

`tutti-hollow --threads 4 --workers 200 --slices 2 --queues 1000` had 25 proofs after 45 s, and a write to the ledger took over 6 s. The profile showed work that follows the square of the burst, and a crowd of threads.

| Cause | Change |
|---|---|
| Each of a batch's ten or so events put all the batches in order, and looked at each for a plan | With more than 128 busy queues, only ticks do that, and they take at most a fifth of the time. Ids and challenges still go out at once |
| Each sweep of the bodies searched all the waiting batches for each body: about a tenth of the leader's CPU | One set for each sweep |
| Every batch combined at once, on threads that the ledger's disks need too. Each proof's last check ran on an async thread | At most 32 batches compute at once, each with one call, and the check is such a call |

They were measured only together. With a bound of 8 in place of 32, all 1,000 had their ids after 4.9 s and their proofs after 27 s, at a load of 300, against 200 for the old run.
With 32, at a load of 70, those times were 2.8 s and 10 s. The leader took 32 to 35 core-seconds, and its profile is now led by the curve's arithmetic, for combining and for verifying each proof twice. **That is the next limit: about 30 ms a batch.**

Turns to compute go in the order of arrival, so in such a burst an urgent batch waits for the others at each round. The bound became 32 so that sixteen rollups never wait for a turn.
The simulator does not charge for putting batches in order, so the bound of 128 has no test of its gain there. Its random faults run with a bound of 0 too.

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
