# A member that was stuck while it joined shut the others out

**Who found it.** An independent test of the ledger.

**How it showed.** One member of five left to join again, and then died or could not catch up. No other restarted member could join, so two more restarts stopped the ledger.

**Cause.** Only one member may be out at a time, and only that member's own guard could end its turn. The same held for a guard that died after it took the turn, or between its removal and its enrolment.

**Fix.** A guard that has waited 30 s *relieves* the stuck member (`guard/src/relief.rs`). It takes the turn, removes what is left of that member, and adds a voter at its address that has never run.
Five then vote, as before the stuck member left, and the waiting member leaves in the usual way. The clock decides only when this happens: four or five vote at every step.

Letting a second member out would change the quorum. etcd refuses to promote a learner that has not caught up. Enrolling before leaving would need a second address for each member.

**Cost.** A member whose join takes over 30 s may have to begin again if another waits. The wait grows by 60 s with each failed start, so both get in.
A relieved guard of an earlier release may stay at "is catching up" until it is restarted.

**Test.** `a_member_that_is_stuck_while_it_joins_shuts_no_other_out` and `a_member_that_dies_with_the_turn_shuts_no_other_out`.
