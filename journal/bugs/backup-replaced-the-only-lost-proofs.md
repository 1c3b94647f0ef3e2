# A routine backup replaced the only file that had some lost proofs

**Who found it.** An independent test of the operator's tools.

**How it showed.** A restore called a batch lost whose proof was in the nightly file. Once the ledger had pruned that id, the next backup replaced the file.

**Cause.** Any pruned id was excused, though what had been pruned was a placeholder. The check before a restore erases a halted ledger had the same mistake.

**Fix.** A pruned id is excused only if no restore has skipped it. Across a restore, that restore must also have gone on from the file's age or a later one, since a backup does not say which pruned ids were skipped.

**Cost.** After a restore, a backup may ask once that the old file be moved aside.

**Test.** `a_backup_never_replaces_the_file_that_has_a_lost_proof`.
