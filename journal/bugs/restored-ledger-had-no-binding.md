# Nobody led after a restore from a log whose first state and last entry were damaged

**Found by** the simulator's `--restores`, in 2 of its first 500 seeds.

**How it showed.** The disks were lost, and the restore succeeded. Every coordinator then said "it is new, or is being restored", for good. A further restore changed nothing.

**Cause.** Only a whole state has the ledger's *binding*, which is its id and the digest of its first keys. A command knows no keys, so it left the store without one. The first coordinator's import
makes a binding, but beside a damaged last entry no import began: the comparison asked for the ledger's id first, and failed.

**Fix.** Such a store counts as behind, for a coordinator. The id comes from the name of the archive's folder.

**What failed.** The first fix took the id from the last sound entry, and a seed then damaged every entry. The second missed a coordinator that dies during that import, which one seed in 8,000 showed.

**Tests.** `a_ledger_that_is_restored_from_a_log_with_both_ends_damaged_gets_a_leader` and `a_coordinator_that_dies_while_it_binds_a_restored_ledger_stops_no_successor`.

**Cost.** One more read, while the last entry is damaged and the restored ledger has made no change.
