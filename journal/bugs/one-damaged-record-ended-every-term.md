# One record that was damaged on every member ended every term

**Who found it.** An independent test of the archive, and a review of the design.

**How it showed.** A cluster worked beside a damaged outcome until its archive had been away for a moment. Then every term failed. A damaged revocation stopped every election.

**Cause.** A catch-up failed on any damaged value, and a coordinator reads the revocations before it leads. Neither looked at the archive's copy.

**Fix.** A catch-up takes an outcome, a batch's record, an idempotency key or a revocation from the archive's last state: see [the planner](../etcd-ledger/recovery.md). A read of the revocations does too, until the audit has mended the store.

A queue's settings come from the archive too, if the store's new batches and outcomes account for every revision that the archive lacks. No change of a queue can then be among those. Its progress is worked out from the same batches, none of which then counts as late.
The test is `a_damaged_queue_beside_an_archive_that_is_behind_stops_no_election`.

**Cost.** If the archive lacks any other change, the damaged value may be newer than its copy. A ledger that changed the value since, and one that did not, then look the same, so the old copy could undo a change of keys or give an id out again.
Under `--serve-without-archive` the leader leaves the archive behind, names the record, and serves the other queues. Without the flag nothing may be served before the archive has it, so that case still ends each term.
An operator then runs `tutti ledger restore --archive --last-id`, which keeps the store's later changes.

**Test.** `a_damaged_queue_stops_no_other_in_a_ledger_that_may_serve_without_its_archive`, `a_catch_up_keeps_each_record_that_only_the_archive_has`, `a_revocation_that_is_damaged_in_the_store_is_read_from_the_archive` and
`a_restore_mends_a_damaged_record_of_a_store_that_is_ahead_of_its_archive`.
