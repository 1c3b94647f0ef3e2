# A late backup from a fast clock halted a sound ledger

**Who found it.** An independent test of the ledger's halts.

**How it showed.** One restore ran on a fast clock, and the next, which skipped all its ids, on a right one. `restore --from` with a backup of the first then halted the running ledger.

**Cause.** Eras are times, so the backup seemed to be from after the last restore.

**Fix.** If the ledger does not know a backup's restore, and has skipped all its ids, the command says that there are two histories, and writes no evidence.

**Cost.** That backup's proofs return only by another restore. If its restore really was the later one, its other changes are missing, and only the command says so.

**Test.** `a_late_backup_of_a_fast_clocks_era_halts_only_if_it_has_ids_that_were_not_skipped`.
