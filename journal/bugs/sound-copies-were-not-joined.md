# Every change had a sound copy, yet the advised commands lost proofs

**Who found it.** Independent tests of the operator's tools and of the archive.

**How it showed.** An old disk had batches 1 to 19, and a log with one damaged early entry had batch 20. The coordinator answered 503, and the only way on lost 19 proofs. A restore from a damaged archive also erased a better backup.

**Cause.** A replay always began at the archive's own state, and a restore let one source replace the other. A replay also erased outcomes whose file in the archive was lost.

**Fix.** In [the planner](../etcd-ledger/recovery.md), a store that has come past the damage is the base of the replay, with no operator. A backup is one more source. A pruned outcome stays in the store unless its file in the archive has it.

**Cost.** A replay reads the store first.

**Test.** `an_old_disk_that_has_a_damaged_entrys_change_needs_no_operator`, `a_backup_makes_up_for_any_damaged_entry_that_it_covers` and
`a_replay_keeps_the_outcomes_of_an_old_disk_whose_file_the_archive_has_lost`.
