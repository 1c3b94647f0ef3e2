# An unreadable file of outcomes stopped a replay

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** Old disks beside a whole log answered 503 for good, because one file in `outcomes/` could not be read.

**Cause.** The planner itself brought this in. It reads that file to learn whether the store may drop its own copies, and any failed read ended the plan.

**Fix.** A replay within one history keeps the store's copies if the file is unknown. A restore still stops, since it would call ids lost.

**Cost.** None.

**Test.** `an_old_disk_is_replayed_beside_an_unreadable_file_of_outcomes_and_its_leader_mends_that`.
