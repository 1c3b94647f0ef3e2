# Another cluster's mark halts a sound ledger until its evidence is deleted

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A standby started once with the `--mark-file` of another ledger, which had more ids. The halt outlasted that flag, and every restart.

**Cause.** The mark was written to every copy as [evidence](../evidence.md). It looks just like the mark of a lost ledger that this one has replaced, whose ids must not be given again when that one coordinator dies.

**Fix.** Still open. The message and the runbook say how the operator disowns such a mark.

**Cost.** The operator must stop the coordinators, and delete a few objects.

**Test.** `the_halt_for_another_ledgers_mark_says_how_to_disown_that`, and the expected failure `the_halt_for_another_ledgers_mark_ends_when_that_mark_is_taken_away`.
