# A trial restore rewrote the ledger that was in service

**Who found it.** Independent tests of the operator's tools and of the archive.

**How it showed.** A restore into a scratch folder, with the live archive, made the live cluster skip ids. With one damaged entry, the live ledger erased published proofs.
A coordinator with other keys, on a ledger that was restored with no backup, did the same to another cluster's archive.

**Cause.** A restore appended its state to the shared log, and checked only the store that it was given. A replay wrote before the keys were compared. A replay also wrote bodies to the archive.

**Fix.** No command and no replay writes to the archive: see [the planner](../etcd-ledger/recovery.md). The restored ledger's first leader does, unless another ledger's leader refuses its claim. The planner compares the archive's keys with the coordinator's before it writes anything.

**Cost.** Until that leader has begun, only the store knows the skipped ids. The claim takes four seconds, and each leader one read a second.

**Test.** `a_coordinator_on_a_trial_restore_takes_no_archive_that_an_idle_ledger_uses`,
`a_trial_restore_writes_nothing_to_the_archive` and `a_restored_ledger_with_other_keys_changes_neither_an_archive_nor_itself`.
