# One crash of an executor had a batch saved under the old keys

**How it showed.** After `tutti keys switch v2`, a batch fitted both sets. The executor that split it for `v2` aborted once, by no fault of
the batch, which was then saved and proven under `first`.

**Cause.** An upload got its second try, in a new executor, only if every set had failed on it. One failure was enough to send it on to the next set.

**Fix.** Each set has its two tries before the next is tried.

**Test.** `one_crash_in_a_split_does_not_send_a_batch_to_the_old_keys`, in `end_to_end/changing_keys.rs`.

**Cost.** Between a switch and the old keys' removal, a batch that fits only those waits for a new executor to open the new circuit and refuse it again.
If that circuit crashes on it, and does not just refuse it, the leader needs [a control for the new keys](new-circuit-crashed-on-old-batches.md).

**Found by** testing the fix for [crashes that were not a batch's own](signals-from-outside-refused-a-batch.md).
