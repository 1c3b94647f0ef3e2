# A batch was refused in the moment that a new leader's last worker joined

**How it showed.** On a crowded host, `held_batches_are_not_refused_as_the_last_worker_joins` got a 503 after 1.2 s, where a new leader
holds a batch for 3 s while its workers dial.

**Cause.** A worker that links late counts as alive only once it has answered a probe. In between, the leader had all the workers that it
expected, and too few alive. A batch that was already held stayed so, but one that was sealed just then was told to start more workers.

**Fix.** Until that first answer, the worker is still connecting.

**Test.** `a_late_worker_is_still_connecting_until_it_has_answered_its_first_probe`, in `crates/scheduler/tests/admission.rs`.

**Cost.** If that worker has died, a batch in the next 10 s is held for 3 s before it is refused.

**Found by** running the tests on a busy machine.
