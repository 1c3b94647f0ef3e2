# A trial restore passed an archive that had lost its old outcomes

**Who found it.** An independent test of the operator's tools.

**How it showed.** A copy of an archive had nothing in `outcomes/`. A restore into a scratch folder, which is the manual's test of an archive, said only that the ledger had all that its archive held.

**Cause.** A restore reads no old outcome, so that its time does not grow with the ledger's age. Nothing compared the folder with the pruned ids.

**Fix.** Each command that replays or restores with an archive lists that folder, and names the pruned ids that have no file. It still succeeds, since coordinators may have second copies.
It reads no file, so a damaged one shows only to a coordinator, and the manual says so.

**Cost.** One listing of `outcomes/`, which has one name for each 64 batches.

**Test.** `a_restored_ledger_names_the_pruned_ids_whose_files_are_missing`.
