# The archive's errors showed a batch's digest

**Who found it.** An independent test of the archive.

**How it showed.** A bucket refused a body. The log and the status then had its digest, with which a reader can test guesses at the batch.

**Cause.** A body's objects are named by digests, and errors quote names: the store's own, and ours for a missing or damaged part.

**Fix.** Every fault of the archive is put into words in one place, which cuts the digests out. The queue and the job still tell which objects are meant.

**Cost.** None.

**Test.** `an_archives_errors_log_no_digest_of_a_batch` and `a_fault_names_a_body_by_its_queue_and_job_alone`.

## Bodies that a refused delete leaves

The same test found that a role which may not delete kept every body in silence. The status names that fault, the leader keeps trying, and a later leader takes the bodies over.
`bodies_that_a_refused_delete_leaves_are_named_and_deleted_later` shows it.
