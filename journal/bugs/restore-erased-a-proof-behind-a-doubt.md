# A restore erased a proof whose id had a pruned outcome in doubt

**Who found it.** An independent test of the operator's tools.

**How it showed.** A proven batch was cancelled after a restore, showed as lost, and was pruned. Its disk turned up, and the advised restore deleted the proof from there.

**Cause.** The restore left out a pruned id's outcome if the file of outcomes had any outcome for that id.

**Fix.** It is left out only if the file has that very outcome.

**Cost.** None.

**Test.** `a_proof_that_turns_up_replaces_a_pruned_outcome_that_was_in_doubt`.
