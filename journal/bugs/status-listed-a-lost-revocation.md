# After a restore, the status listed a revocation that the ledger had lost

**How it showed.** A worker was revoked after the last backup, and the ledger was restored while a coordinator kept running.
`tutti status` still listed the name, so there seemed to be nothing to repeat. After that coordinator's next restart, the worker was admitted.

**Cause.** A coordinator's set of revoked names only grows, and the status shows that set. Nothing compared it with the restored ledger.

**Fix.** Before a new leader serves, it saves every name that it remembers and the ledger lacks. If there is no room for one, it logs that and
leads all the same, since a full ledger needs its leader. The next term tries again.

**Test.** `a_revocation_that_is_listed_after_a_restore_outlasts_the_coordinators`, in `end_to_end/old_ledger.rs`.

**Cost.** The first leader after a restore serves only once it has saved those names, one by one. With 2,000 of them that took 119 s, on a crowded host.
