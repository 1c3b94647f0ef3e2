# An upload that had been saved got 408

**How it showed.** The leader saved an upload, and died before its answer reached the standby. The standby sent it to the next leader, on a link
that stalled for longer than `--upload-time-max`. The client was told "batch not saved", and the batch had an id.

**Cause.** A standby takes a later term's refusal to mean that the idempotency key was not found. This one had found it, and failed to read the
body that it must compare. A body that broke off got 400 in the same way.

**Fix.** To a standby, such a failure is 503, which ends no doubt. So the standby sends the upload again, or closes the connection.

**Test.** `a_saved_batch_that_does_not_reach_the_next_leader_whole_is_not_refused`, in `end_to_end/forwarding.rs`.

**Cost.** None.

**Found by** testing the fix for [a repeat's 413](repeat-was-too-large.md).
