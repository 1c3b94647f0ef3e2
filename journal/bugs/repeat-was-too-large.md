# The repeat of a saved batch got 413

**How it showed.** A batch was saved, and its coordinator restarted with a lower `--batch-max`. The same request, under the same idempotency key,
got 413, which says that nothing was saved.

**Cause.** A repeat's body is only hashed, but it was read under the limit for bodies that are kept.

**Fix.** Only the capacity of the queue's circuits bounds a repeat. No saved batch is over that.

**Test.** `a_saved_batch_that_is_sent_again_gets_its_id_though_the_limit_is_now_lower`, end to end.

**Cost.** None.
