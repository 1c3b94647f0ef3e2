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
| A heartbeat waited behind the bodies for a new connection (suspected) | Heartbeats have connections of their own |

BURSTS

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

## What still follows the count of queues

- The operator's whole status, and `/metrics`. They take at most a share of the leader's time, and serve a copy between readings.
- Each pack of the archive holds the whole state, and `--mark-file` holds every queue's last id.
- The watchdog and a coordinator's check for new keys, once a second.
