# A cross-checked batch waited 30 s for a worker that had drained

**Who found it.** An independent test of the workers.

**How it showed.** Of three workers, one gave wrong replies and another drained. The batch stood still for 30 s in 4 trials of 10, and in 2 of 7 when that was repeated. Its proof was right.

**Cause.** The two workers that were left disagreed, so the batch [waited for a third](../cross-checking.md) that might fetch the key or come back.
Any named worker that had lately been heard from counted as such, even one that had left on purpose.

**Fix.** A worker that drains, or has drained, no longer counts. The leader at once takes the reply of the sender that is least in doubt, and the proof shows who was wrong.
The placement asks the same question, and still expects a drained worker back. That is meant, since it spares a rolling restart from copying keys, and holds no batch.

**Cost.** A drained worker that is restarted within seconds could have confirmed the reply. Without it the batch may take one more replay, and its bytes.
A worker that was killed is still awaited for 30 s.

**Test.** `a_batch_that_is_cross_checked_waits_for_a_worker_that_broke_off_but_not_for_one_that_drained`, in `scheduler/tests/draining.rs`.
