# A worker's traffic is fixed, so there are no heartbeats

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A worker writes at most 4 KiB for each slice of a proof, however large the slice and however long the proof. It reports once for
each task, and the leader probes it only when a report is late.** That a worker's traffic does not grow with its slice is the
point of Pianist, and a heartbeat would break it. A slice takes about 1,450 bytes on BN254, or 1,230 if it is like an earlier one. The price is our own framing in place
of gRPC, a bound on the probes, so that a worker that dies in a very long proof is noticed late, and a limit on how many slices a
machine may have.

Below, the *combiner* is the leader's part of the prover, which adds up the replies.

## The problem

A worker may write 4 KiB for each slice of a proof, and we aim for 2. That counts TLS and liveness, and holds whether the proof
takes half a second or ten minutes. The replies alone were 1,184 bytes on BN254, before their points were compressed. Yet the
leader has to notice a stalled worker within about the time of one MSM.

Links must also be authenticated, and nobody should write a certificate by hand.

## How it works now

- **A report follows each task.** A slice has 17, and with small slices a task takes about a tenth of a second. So the leader
  always knows when a worker's next report is due.
- **A late report brings a probe,** since what the leader sends is free. The worker's network thread answers at once. An answer
  means slow, and none means stopped.
- **Probes are counted.** A worker gets a bounded number in a proof, at growing gaps.

[docs/internals/scheduling.md](../docs/internals/scheduling.md#the-failure-detector-and-the-hard-limit) has the details. The budget also shapes [a
worker's certificate](credentials.md#a-certificate-for-each-worker) and [the size of a slice](shape.md).

## Framing

| Option | Cost of a message beyond its body | |
|---|---|---|
| gRPC over HTTP/2 | 22 (TLS) + 9 (frame) + 5 (prefix), and window updates as the input arrives | those grow with the input, which breaks the budget in principle |
| QUIC | about 20 + frames, and every acknowledgement is a socket write | the same, and worse |
| **TLS 1.3 on TCP, LEB128 length, postcard** | 22 + 1 + 1 | acknowledgements are the kernel's |

The first two rows are counted from their specifications, not built. The last is pinned by a test, as is a handshake of
under 1,200 bytes from the worker. Post-quantum key exchange would double that handshake, so links use X25519.

## Liveness

A heartbeat is a fixed rate, and so a number of bytes that grows with the slice. There is none. TCP keep-alive with a
user timeout finds a machine that is off or cut away, at no cost in writes. It cannot find a paused process, whose kernel
still answers: that is left to the scheduler, which judges progress and has a bounded number of probes.

## Points are compressed

*2027-01-05.* On 128 machines the better shape of slices had the busiest machine send just over 32 KiB. A slice's reports took
1,700 bytes: 1,184 of replies, 330 of TLS, and 186 of ours.

| Option | Saves, of 1,700 | |
|---|---|---|
| Trim our own fields | about 90 | leaves the busiest of 128 machines 3% under the limit |
| Merge tasks, so that there are fewer reports | 34 for each | work moves in larger steps, which the plain shape cannot afford |
| Refuse to move work to a machine that is near the limit | | one more rule, and it holds back the fastest machines |
| **Send x and a bit, not x and y** | 320, and 800 on BLS12-381 | the leader takes 36,000 square roots |

The kernels already took square roots in bulk, for the ceremony. That routine also checks each point's subgroup, so the
combiner's own two-step check went.

## Values are sent as deltas

*2027-01-05.* One of 64 machines may send 64 KiB for the real batch, and one of 128 may send 32 KiB. A real one sent 60,628 bytes in a calm batch. The
simulator then showed that a fast machine, which serves up to twice its share, passes both limits. A slice took 1,460 bytes: 864 of replies, and 35 for each of 17 reports.

| Option | Saves, of 1,460 | |
|---|---|---|
| Hold a report back while the next task is short | about 65 | the leader takes the worker to be late meanwhile |
| Report no task that has no reply | 140 | the leader no longer knows which of those a worker has done, and forecasts worse |
| Give a machine no more slices once it is near the limit | | it holds back the fastest machines, and the limit depends on the fleet |
| **Leave out the values that an earlier slice had too** | 217 | each end of a link remembers 16 replies |

Seven of a slice's 16 values are its selectors, and the payment circuit has only a few kinds of slice. So a long reply goes as its difference from the most similar recent one
(`protocol/src/delta.rs`). Neither the prover nor the scheduler knows of it, so every wait is as it was. A delta carries a digest: otherwise one bad bit in the leader's copy would spoil each
reply that refers to it, and an innocent worker would be quarantined again and again. A circuit whose slices all differ gains nothing.

These are the busiest worker's bytes in the simulator, as the mean and the most of 32 batches, on machines as uneven as the real ones:

| | Before | After | Limit |
|---|---|---|---|
| the load of 64, calm | 59,600 and 66,900 | 51,200 and 57,100 | 65,536 |
| the same, with a fault in each batch | 61,600 and 71,600 | 52,800 and 61,400 | 65,536 |
| the load of 128, calm | 32,800 and 38,100 | 28,400 and **32,900** | 32,768 |

Those are the busiest of 32 workers. The busiest of 64 sent at most 63,600 in 96 batches with faults at the load of 64. **But at the load of 128 it passed the limit in 8 calm
batches of 96,** with up to 36,500, so that aim is still missed on such machines. On steadier ones the most was 27,500. On real processes, a worker with ten slices sent 1,273 bytes for each.

## What went wrong

- Any report used to prove a worker alive. But what was queued behind a partition arrives when it heals, even if the
  sender has been paused since, and the leader admitted a batch on its strength (seeds 4940 and 11090). A worker that
  has lapsed must now echo a fresh number.
- Two slices that needed the same worker's last free place for a key evicted each other's in a loop, and the worker
  wrote 39 KB saying so (seed 1659).

## Rejected: reports of progress within a task

The first scheduler gave each machine one slice of 2^21 rows, whose eleven replies, or *pieces*, came seconds apart. So workers
also sent *marks*, reports of progress between them. Small tasks made those needless. The probes come from this design.

### The options then

| | Bytes a slice (worked out) | Notices a stall after | |
|---|---|---|---|
| Five replies and nothing else | 1,330 | a whole round; round 3 is 9.5 MSMs | too slow |
| Heartbeats, one an MSM | grows with the time taken | 1 to 2 MSMs | breaks the promise, and needs a rate to be configured |
| Eleven pieces and nothing else | 1,570 | up to 5.5 MSMs, before H0 | the gap is where most of the work is |
| Pieces, and a mark every half MSM | 2,300 | 1 MSM | over the aim, and cannot tell slow from stopped |
| **Pieces, marks where no piece is due, and probes** | 1,800 | 1.5 to 2 MSMs | chosen then |

Only the last was built.

### How it worked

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

### Measured

At the socket, on real processes, the most for any slice of any proof: 1,750 to 1,930 bytes at 2^16 rows, with and
without faults, and 2,140 with 1,000 workers on an overloaded 32-core host, where more probes are needed. The simulator
counts the same bytes and fails any run that passes 4,096 for a slice. It does not hold a proof to the budget after a
wrong reply, since that proof is run twice.
