# In a cluster of one worker, a worker that had been replaced still confirmed a crash

**How it showed.** By reading. A faulty worker crashed on a valid batch, and an operator replaced it. Then the leader's check crashed too,
and the batch failed before the sound worker had been given the slice.

**Cause.** With `--workers 1`, [one worker's word is enough](two-faults-failed-a-valid-batch.md) if no other is alive. The leader counted the
live workers, and did not ask whose word it had.

**Fix.** It must be the word of the worker that is alive. Any other is asked as the second.

**Test.** `the_word_of_a_lone_worker_that_has_been_replaced_confirms_no_crash`, in `scheduler/tests/checks.rs`.

**Cost.** A batch that crashes waits while no worker is alive.
