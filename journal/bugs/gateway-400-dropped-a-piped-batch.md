# `submit -` threw a valid batch away if a gateway answered 400

**How it showed.** A gateway read a piped batch to its seal, and answered 400 for a reason of its own. `submit -` failed, and kept no copy.

**Cause.** `submit` took every 400 to mean a malformed batch, which is not worth keeping. [The last fix](bad-key-dropped-a-piped-batch.md) took away only one other cause of that status.

**Fix.** It discards a batch only if the answer is a coordinator's own words for a malformed one.

**Test.** `a_piped_batch_that_gets_a_400_is_kept_unless_a_coordinator_calls_it_malformed`, in `end_to_end/files.rs`.

**Cost.** Behind a gateway that rewrites errors, a malformed batch is kept too.

**Found by** testing the fix for a bad idempotency key.
