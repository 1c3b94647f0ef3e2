# A restore with neither an archive nor a backup overlooked the second copies

**Who found it.** An independent test of the operator's tools.

**How it showed.** Proofs showed as lost though every coordinator had them on its disk.

**Cause.** Such a restore makes a ledger with a new id, and the copies were under the old one. Nothing said whether a folder was the lost ledger's, or that of one which was given up earlier.

**What failed.** Each coordinator noted which ledger it had served last, and gave that ledger's copies to a next one that was restored from nothing, with the same keys.
An independent test then had a coordinator stay down for the lost ledger's whole life. It served the proofs of a ledger that had been given up, under the lost one's ids. A wrong proof is worse than a lost one, so that was undone.

Giving the new ledger the old id has the same flaw, and the first coordinator to start may be one with a new disk.

**Still open.** Only the operator knows which ledger the last ids are of, and must rename its folder.

**Test.** The expected failure `a_restore_with_neither_archive_nor_backup_finds_the_second_copies`. A cure must also pass `a_coordinator_that_missed_a_whole_ledger_gives_its_successor_no_copies`.
