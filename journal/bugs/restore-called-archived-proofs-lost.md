# A restore past a damaged entry called sound proofs lost

**Who found it.** An independent test of the archive, and a review of the design.

**How it showed.** After one bad bit in an early entry and a lost disk, a restore called every later batch lost. The next pruning wrote "lost" over 63 proofs in `outcomes/`, which had their only copy.

**Cause.** The restore stopped at the damage. It read neither the sound entries after it, nor the files of outcomes.

**Fix.** A restore takes the union of both, and of every other source: see [the planner](../etcd-ledger/recovery.md). A file that is there but cannot be read stops the restore.

**Cost.** A restore lists `outcomes/`, and reads the few files that the log does not say are pruned.

**Test.** `a_restore_past_any_damaged_entry_loses_only_what_that_entry_alone_had`.
