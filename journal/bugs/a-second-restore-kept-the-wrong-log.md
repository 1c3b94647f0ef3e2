# A second restore kept the wrong log

**Who found it.** Independent tests of the operator's tools.

**How it showed.** After a restore from an old backup, a restore from the right one kept the shorter log, and its plan showed no loss. A restore by a fast clock likewise won over a later one by a right clock. Beside an earlier version's backup, a new one was not read at all.

**Cause.** The highest era always won, and an era is a time. One old `--from` turned the whole command into an import.

**Fix.** A restore after which nobody has led gives way to a longer log. Otherwise the plan names that log, with its `--at`. Two restores that know nothing of each other are two histories, and the operator chooses. An old backup is left out if a new one is given.

**Cost.** A restore of a restored ledger traces one more chain. If a disk from the restore by the fast clock returns, the ledger halts until the operator chooses a history, even if the archive is sound.

**Test.** `a_second_restore_keeps_a_longer_log_unless_a_leader_has_served_the_first`, and `a_restore_by_a_fast_clock_does_not_pass_for_later_than_the_next`.
