# With no queue, `tutti up` started revoked workers again

**How it showed.** `revoke worker-0`, `queue remove default`, `down` and `up`. The revoked worker ran, and could never work.

**Cause.** [`up` replaces the workers](up-waited-for-a-revoked-worker.md) that the status lists as revoked, and only a queue has a status.

**Fix.** `GET /v1/cluster` lists the revoked names too, and `up` reads them there if there is no queue.

**Test.** `a_cluster_with_no_queue_resumes_without_its_revoked_worker`, in `end_to_end/lifecycle.rs`.

**Cost.** A new field in that answer, with a default.
