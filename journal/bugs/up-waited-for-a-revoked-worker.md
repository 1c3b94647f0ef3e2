# After a worker was revoked, `tutti up` never resumed its cluster

**How it showed.** `up`, `revoke worker-0`, `down`, and the same `up`, which waited for ever.

**Cause.** `up` always gave its workers the same names, and waits until all of them work. A name is revoked for good.

**Fix.** While it waits, it replaces each worker that the status lists as revoked. The new one has the next free name, and a disk of its own.

**Test.** `a_cluster_resumes_with_another_worker_in_place_of_a_revoked_one`, in `end_to_end/lifecycle.rs`.

A cluster with no queue [still started them](up-with-no-queue-started-revoked-workers.md).

**Cost.** None.
