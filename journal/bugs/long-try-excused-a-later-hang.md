# A long try that was over let hung workers count for admission

**How it showed.** By reading, and then in the scheduler alone. A batch was proven after its limit for a witness had been raised. Its workers then hung in the next batch, and new batches were still admitted.

**Cause.** A worker [counted for admission](long-tries-got-other-queues-refused.md) until the limit of its last long try, which can be an hour away, however soon that try had ended.

**Fix.** That time ends with the batch (`end_long_tries`). A worker that has another task by then gets 30 s more, since the try may be what held that up.

**Test.** `a_long_try_that_is_over_does_not_excuse_a_later_hang`, in `scheduler/tests/checks.rs`.

**Cost.** None that we have seen.

**Found by** testing the fix for [the status during long tries](status-admitted-with-too-few-workers.md).
