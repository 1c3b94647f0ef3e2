# Knowing who is late in 2 KiB

> **History.** *Marks*, the reports of progress within a task, were replaced by one report for each task. The probes remain.
> [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md) the reasons.

A worker may write 4 KiB for each slice of a proof, and we aim for 2. That counts TLS and liveness, and holds whether
the proof takes half a second or ten minutes. The replies alone are 1,184 bytes on BN254. Yet the leader has to notice
a stalled worker within about one MSM.

## Options
| | Bytes a slice (worked out) | Notices a stall after | |
|---|---|---|---|
| Five replies and nothing else | 1,330 | a whole round; round 3 is 9.5 MSMs | too slow |
| Heartbeats, one an MSM | grows with the time taken | 1 to 2 MSMs | breaks the promise, and needs a rate to be configured |
| Eleven pieces and nothing else | 1,570 | up to 5.5 MSMs, before H0 | the gap is where most of the work is |
| Pieces, and a mark every half MSM | 2,300 | 1 MSM | over the aim, and cannot tell slow from stopped |
| **Pieces, marks where no piece is due, and probes** | 1,800 | 1.5 to 2 MSMs | chosen |

Only the last was built.

## How it works
- A report costs about 35 bytes besides its payload: 22 of TLS, the length, a 4-byte tag, and the work done and the
  time it took by the worker's own clock.
- A mark goes out when 1.25 MSMs of *work* have passed with no piece. So their number depends on the circuit, not on
  the clock: about six a proof. A run sends 40 at most.
- What the leader sends is free. When a report is overdue it sends a probe, and the worker's network task answers at
  once, with its progress if it has any. An answer means slow; none means stopped. A worker that keeps pace is never
  probed while it works.
- Waiting workers are probed after 1.5 s, and during a proof that gap doubles after every four probes, up to 28 probes.
  An idle cluster is probed every 1.5 s. So a paused worker stops counting as alive after about 3 s, but in a proof
  that has been stuck for minutes it can take much longer.
- CPU time and peak memory ride on the last piece.

## Measured
At the socket, on real processes, the most for any slice of any proof: 1,750 to 1,930 bytes at 2^16 rows, with and
without faults, and 2,140 with 1,000 workers on an overloaded 32-core host, where more probes are needed. The simulator
counts the same bytes and fails any run that passes 4,096 for a slice. It does not hold a proof to the budget after a
wrong reply, since that proof is run twice.

## What went wrong
- Any report used to prove a worker alive. But what was queued behind a partition arrives when it heals, even if the
  sender has been paused since, and the leader admitted a batch on its strength (seeds 4940 and 11090). A worker that
  has lapsed must now echo a fresh number.
- Two slices that needed the same worker's last free place for a key evicted each other's in a loop, and the worker
  wrote 39 KB saying so (seed 1659).
