# `tutti drain` succeeded for a worker that never heard of it

**How it showed.** A worker was cut off, `tutti drain` succeeded, and the leader was restarted. The worker stayed in service.

**Cause.** [Only the worker carries a drain to the next leader](drain-was-forgotten.md). The leader waited 2 s for its word, or until its link broke, and then said 202 anyway.
Also, a hedged copy that had fetched its ticket during that wait stayed valid, and could drain the worker again after a restart.

**Fix.** 202 is given only on the worker's word, and otherwise 503 after 3 s. A worker is dismissed only after that word, so its leaving is never taken for a broken link.
A drain's ticket names the worker's link. Keeping drains in the ledger would have needed a new format, and so two releases.

**Test.** `a_worker_that_does_not_answer_is_not_said_to_be_drained` and `a_late_copy_of_a_drain_spares_a_worker_that_has_restarted`, in `end_to_end/lifecycle.rs`.
`a_drain_is_confirmed_only_once_it_outlasts_a_change_of_leader` and the one after it, in `scheduler/tests/draining.rs`.

**Cost.** The command fails for a worker that is stuck, though that gets no new work from this leader. If it answers late and leaves, the client's next try gets 404.

**Found by** testing the fix for a drain that was forgotten.
