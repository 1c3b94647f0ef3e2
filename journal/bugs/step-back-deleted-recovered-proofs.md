# A step back deleted proofs that a restore had recovered

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** A restore brought back two proofs whose ids were pruned already. The earlier build then deleted them at its next pruning.

**Cause.** A recovery leaves such outcomes in the store, and only the next pruning gave them to the archive.

**Fix.** A leader files them in each sweep, and so as soon as its term begins.

**Cost.** One more read for each queue in a sweep. A step back before any leader has run still loses them.

**Test.** `an_old_disk_is_replayed_beside_an_unreadable_file_of_outcomes_and_its_leader_mends_that`.
