# The ids that a restore had skipped pushed real outcomes out of a pruned ledger

**How it showed.** A queue with `--keep-outcomes 50` had three proofs and two waiting batches. It was restored with a `--last-id` that was 100 too high, as
docs/operating/ledger.md advises when in doubt. The proofs were deleted as soon as the waiting batches were published.

**Cause.** Each skipped id has an outcome that says that it is lost, and those counted among the last 50.

**Fix.** A restore notes the runs of ids that have no batch, and pruning does not count them. It works them out from the backup, so those of earlier restores are among them.

**Test.** `the_ids_that_restores_have_skipped_do_not_count_among_the_outcomes_that_are_kept`, in `crates/ledger/tests/pruning.rs`.

**Cost.** Format 3, which no release has had, has the new entry `skipped/QUEUE`. Each pruning reads it. The outcomes of skipped ids stay until enough real ones follow them.
