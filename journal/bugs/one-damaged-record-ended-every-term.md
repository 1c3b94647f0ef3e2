# One record that was damaged on every member ended every term

**Who found it.** An independent test of the archive, and a review of the design.

**How it showed.** A cluster worked beside a damaged outcome until its archive had been away for a moment. Then every term failed. A damaged revocation stopped every election.

**Cause.** A catch-up failed on any damaged value, and a coordinator reads the revocations before it leads. Neither looked at the archive's copy.

**Fix.** A catch-up takes an outcome, a batch's record, an idempotency key or a revocation from the archive's last state: see [the planner](../recovery.md). A read of the revocations does too, until the audit has mended the store.

**Cost.** A value that changes, such as a queue's progress, may be newer than the copy in an archive that is behind. That case still ends each term, until an operator runs `tutti ledger restore --archive --last-id`, which now keeps the store's later changes.

**Test.** `a_catch_up_keeps_each_record_that_only_the_archive_has`, `a_revocation_that_is_damaged_in_the_store_is_read_from_the_archive` and
`a_restore_mends_a_damaged_record_of_a_store_that_is_ahead_of_its_archive`.
