# A returning member dropped the last copy of pruned outcomes

**Who found it.** An independent test of the core. It is open.

**How it showed.** A member was down while outcomes that it held were pruned. The archive and every coordinator's disk were then lost. The member returned, and its guard deleted its old copy, which was the last to have those outcomes.

**Cause.** A guard deletes an old copy once the ledger has had all its changes, and takes a pruned id for safe. A guard cannot see the archive or the second copies.

**Why it is open.** No cure was built. These were weighed:

| Cure | Trouble |
|---|---|
| Set a copy aside if the ledger has pruned any of its outcomes | Most restarts of a busy ledger's member would leave a copy that only an operator deletes, so disks would fill with no fault |
| The same, unless a coordinator has lately vouched for the archive | That takes a new record between coordinators and guards. A sound log does not show that `outcomes/` is whole |
| Teach a restore to read a member's folder | It is needed for either: the ledger can go on from a copy that is set aside, but cannot take single outcomes from it |

**Test.** The expected failure is `a_returning_member_keeps_the_last_copy_of_pruned_outcomes`.
