# An archive that had gone back lacked pruned outcomes for ten minutes

**Who found it.** An independent test of the core.

**How it showed.** The leader caught the log up at once, and the status was clean. The disk with the second copies was lost 30 s later, and 64 proofs with it.

**Cause.** Only a pruning or the clock began a survey of the files of outcomes.

**Fix.** Each coordinator surveys as soon as it sees the log go back, or get a whole state.

**Cost.** One listing of `outcomes/` for each catch-up. The copying itself still takes time.

**Test.** `an_archive_that_has_gone_back_gets_its_pruned_outcomes_again_at_once`.
