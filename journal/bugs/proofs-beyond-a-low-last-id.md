# Proofs beyond too low a `--last-id` stay lost

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A late backup halted a ledger whose restore had skipped too few ids. The next restore skipped the rest, and its plan promised their proofs, which never came back.

**Cause.** Only the first restore after an entry counts, since an id beyond that restore's may have gone to another batch. The kept log need not show that: both groups may have gone back since, and the copies then look just the same.

**Fix.** Still open. The plan now names the ids whose proofs stay lost. To bring them back, the operator would have to vouch that no id was used again, and the restore's entry has no field for that.

**Cost.** Those batches must be sent again, unless `--at` keeps the older log.

**Test.** `proofs_beyond_too_low_a_last_id_return_after_the_next_restore` checks the plan, and is an expected failure.
