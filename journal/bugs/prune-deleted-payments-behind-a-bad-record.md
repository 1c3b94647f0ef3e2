# After one bad bit in an undo record, `payments prune` deleted recent payments

**How it showed.** Three batches were packed from a pipe, and proven. A bit flipped in the head of the last one's record. A routine `tutti payments prune`,
which should keep 1,000 batches, deleted the kept payments of all three.

**Cause.** The undo log seemed to end at that record, as if it had been pruned there. So the earlier files passed for those of abandoned batches, whose
payments were all spent. A missing record did the same.

**Fix.** Files of abandoned batches are deleted only if the log reaches at least `--keep` batches behind the last proof. Whatever lies behind a break is then old enough.

**Test.** `a_prune_keeps_recent_payments_behind_a_record_that_is_damaged_or_missing`, end to end.

**Cost.** After `--keep` is raised, such files stay until the log has grown to it.
