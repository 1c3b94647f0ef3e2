# After a restore, the status listed a revocation that the ledger had lost

**How it showed.** A worker was revoked after the last backup, and the ledger was restored while a coordinator kept running.
`tutti status` still listed the name, so there seemed to be nothing to repeat. After that coordinator's next restart, the worker was admitted.

**Cause.** A coordinator's set of revoked names only grows, and the status shows that set. Nothing compared it with the restored ledger.

**Fix.** Before a new leader serves, it saves every name that it remembers and the ledger lacks. If that write fails, it logs why and
leads all the same, since a full ledger needs its leader. The next term tries again.

**Test.** `a_revocation_that_is_listed_after_a_restore_outlasts_the_coordinators`, in `end_to_end/old_ledger.rs`.

**Cost.** One more read at the start of a term, if any name is revoked.

**Found by** a tester of the operator's tools.
