# A batch is proven while it fills

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**An upload may stay open while the sequencer fills its batch, and workers meanwhile do the tasks that need no challenge. Nothing
is saved or promised until the body ends, which *seals* the batch.** The wait from the seal is then 0.62 times a whole upload's.
A client once sent the whole body again after any break, and now [resumes](resuming.md). A batch that does not fill was once [padded
early](batch-format.md#a-batch-that-does-not-fill), and can now be proven at [a smaller size](sizes.md).

Below, the *referee* is the simulator's checker.

## The problem

A sequencer takes 90 s to fill a batch, and the fleet did nothing until it was full. Yet the witness, the wires'
commitments and the quotient's high part need no challenge, and were 46% of a slice's time.
[The scheduler's page](../docs/internals/scheduling.md#open-batches) says how it works now.

## An open batch is a slow upload

| | For | Against |
|---|---|---|
| routes to open a batch, add to it and seal it | A client can resume where it broke off. | The open batch must be saved to survive its leader, or the resuming gains nothing. That is a second kind of state in the ledger, with its own expiry, and a second path for every batch. |
| **one `POST` with a chunked body** | One path, which a whole upload takes too. Any HTTP client can do it. What is not sealed does not exist. | After any break the client sends the whole body again. A proxy must not buffer it. |

Sending 30 MB again takes about half a second, so we chose the second. A standby keeps what it has passed on, so when the
leader is lost it sends that to the next by itself, and its client notices nothing.

The old limit, 50 kB/s after 15 s, would cut off a quiet sequencer. What it protected was the memory for uploads. That is now
bounded directly: a queue has room for four uploads of unknown length, each may stay open for `--upload-time-max`, and one
that has been silent for 10 s gives way when another needs its room.

The body goes to the ledger only at the seal. Writing it as it comes would take the save off the wait, but the save overlaps
the last slices' early work anyway, and an abandoned upload would leave chunks to clean up.

## Rejected: starting once the whole batch is split

*2027-01-04.* This came first. Round 1 needs no id, so a batch was offered to the scheduler as soon as it was split, and the write
to the ledger overlapped the witnesses and the first commitments. Open batches made that the general case, and kept the rest.
Workers know a batch by a random *job* number that is saved with it. If the write fails the job is withdrawn; if the leader dies,
the next one reads the job number and finds the workers' replies under it.

## The same body, a second time

After a lost connection or a new leader, workers should answer from what they kept. But a part that differs the second time
must never be proven from stale work.

| | |
|---|---|
| name early replies by the input's digest, and not by the job | Every table of runs gets a second kind of key. Two open batches with an equal slice share a run, which then has to fork at the first challenge. |
| derive the job from the idempotency key | The same job could then have two different inputs, so no tag could be trusted. |
| **keep the old job's runs for 15 s, and tell the worker which run a new one may resume** | The worker compares the two inputs itself. A wrong guess by the leader costs only time. |

We chose the third. A run that has had a challenge is never resumed. If the comparison were wrong all the same, the proof would
fail to verify, and the slice would be redone like any wrong reply.

## A batch with no id cannot fail

An input may be invalid, or crash the circuit's code, long before its batch is sealed. A check on the leader would be work for
a batch that may never exist, and a client could ask for any number of them. So checks wait for the save. Stopping at the
first complaint would let one faulty worker take away every batch's early work. So the slice that it named goes to one more worker, and the
work goes on if that one builds it.

## In the simulator

`cargo test --release -p tutti-simulator --test streaming -- --nocapture` prints such figures. These are from the model of 15 tasks: with the 17
tasks of payments, the first row is 9.8 s and 6.2 s, or 0.63, and the third is 0.60. The machines have one
core each, slices have 2^18 rows, and 30 runs fit in a worker's memory. A batch comes every 90 s and fills for 90 s, at a
rate that swings ninefold. A worker dies during each, half of the time after the seal. Of a slice's work, 40% is early. Each
figure is the median of eight batches, with the worst in brackets.

| Slices, workers | A whole upload, s | From the seal, s | Ratio | Aim | CPU against a whole upload's |
|---|---|---|---|---|---|
| 448 on 64, seven each as on 512 | 9.3 (9.7) | 6.4 (6.6) | **0.69, missed** | 0.65 | 1.01 |
| the same, if 48% is early | 10.4 (10.9) | 6.5 (6.6) | 0.62 | 0.65 | 1.04 |
| 448 on 16, which nearly fills the memory | 41.9 (44.3) | 27.0 (28.6) | 0.64 | 0.75 | 1.02 |
| 448 on 8, nearly twice what fits | 111 (156) | 92 (128) | **0.83, missed** | 0.75 | 1.02 |
| 448 on 64, with half of the inputs at the seal | 9.3 (9.7) | 7.7 (8.1) | 0.83 | | 1.01 |

With 40% early, the ratio cannot be much under 0.6. Without faults the first row's is about 0.65. The fourth row shows that
early work is kept only as far as it fits in memory. The last is a half-full batch whose padding comes last: it would wait 1.2
times as long as a full one.

- **All the inputs at the seal** wait 9.4 s, against 9.6 s for a whole upload.
- **A leader that dies or freezes before the seal** repeats no early MSM, at any of 24 moments.
- **A batch that is open for an hour** costs a worker 1,691 bytes for its slice, of the 4,096 that it may write.
- **Two queues fit a deadline of 20 s** if one of them streams, and need 27 s if neither does.

`chaos --streams` sends most batches while they fill, under all the other kinds of trouble. Two fifths of those break off and
come again, half of them changed. The referee also checks that nothing gets a challenge, a check or an outcome before its seal,
that no reply is wrong unless a worker lied, and that no worker keeps a forgotten batch for over 16 s. To see that the tests can fail, we broke
the scheduler in eight ways, such as resuming a run without comparing its input, and each was caught.

One of the first 24,000 seeds broke a promise: 15851 stalled for good. The only worker had hung, so a new leader gave it nothing
of one batch, and took the empty forecast to mean that this batch's round was about to end. It told the worker to leave the gap
empty. The worker recovered, but now ran no other batch, so it counted as hung for ever. A blocked batch is no longer expected.

`replay 27152 --streams` was reported as stuck, and there the referee was wrong. That cluster's floor is all three of its workers, and
one of them is always wrong. So every upload is refused except just after each quarantine, which lasts 16 minutes. One such moment went to a
batch that was only being sent again, and the referee allows 20 minutes without an outcome. But no saved batch was waiting, the refusals
are what P6 promises, and the status said which worker to restart. The simulated operator now does that, when the 20 minutes are up and only
if the floor needs that worker, it is in quarantine, and no saved batch waits. Every other standstill fails as before. We could have had the
simulated coordinator answer a repeat from the ledger, as the real one does. That would have hidden this seed, but a failed save loses the moment too.

*2027-01-05.* Two limits that cost time are gone:
- **A body that came again before the leader had noticed the break** repeated its early work. An upload now replaces an open one with the
  same idempotency key, if that began earlier. Without that condition two live copies would replace each other for ever, since
  one that was replaced starts again at its seal.
- **The probes for a filling batch ran out after about a minute.** Their number is fixed by the byte budget, so their gap now doubles each
  time, and 14 last for hours. A worker with no task that dies silently was then missed late, so [30 more are spread over the upload](bugs/status-counted-a-frozen-worker.md).

Two more were found afterwards:
- **A worker that was 8 ms late with a probe lost its early work**, which stand-ins then repeated. A test of a body that comes again failed that
  way on a busy host. Such a hair trigger pays only while a round waits, so now no worker is suspected unless there is a sealed batch.
- **A dead copy of an upload could replace the live one**, if its standby was the later to pass it on to a new leader. A standby now
  sends the upload's age with it. That was found by reading, and has no test.

## On separate machines

[fleet-runs.md](fleet-runs.md#with-blobs-and-a-faster-prover) has the figures. On BN254 at the load of 512 machines, the wait from the
seal is 0.65 times a whole upload's when calm, and 7.7 to 8.6 s with faults, which misses the aim of 7 s. What is left after the seal is five
MSMs a slice, and the quotient's low part. A stand-in must first redo early work for its opening, and the simulator says that
sparing it that would save 5%.
