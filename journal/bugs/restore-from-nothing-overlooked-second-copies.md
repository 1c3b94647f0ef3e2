# A restore with neither an archive nor a backup overlooked the second copies

**Who found it.** An independent test of the operator's tools.

**How it showed.** Proofs showed as lost though every coordinator had them on its disk.

**Cause.** Such a restore makes a ledger with a new id, and the copies were under the old one. Nothing said whether a folder was the lost ledger's, or that of one which was given up earlier.

**Fix.** Each coordinator notes which ledger it serves, beside its copies (`archive/inherited_copies.rs`). If its next ledger was restored from nothing and has the same keys, that one gets the copies up to its last ids.
The coordinator's high-water mark already takes such a ledger for the successor. The files are linked, not moved, so they are still there if the old ledger's backup turns up.

Giving the new ledger the old id was rejected: the first coordinator to start may be one with a new disk.

**Still open.** A second restore forgets that the first began from nothing. And a coordinator that missed the lost ledger altogether has noted the one before. Each has an expected failure.

**Cost.** One small file on each coordinator, and one hard link for each inherited file. The old folder keeps those files' space until it is deleted.

**Test.** `a_restore_with_neither_archive_nor_backup_finds_the_second_copies`, the test after it, and the case `a_restore_from_nothing_serves_the_coordinators_second_copies`.
