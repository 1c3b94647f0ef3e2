# Another ledger's mark cost a restore an acknowledged batch

**Who found it.** An independent test of the fixes of backups and restores.

**How it showed.** A coordinator started once with another cluster's `--mark-file`. The restore that followed dropped the last batch of a whole archive.

**Cause.** The restore compared that mark's position with its own log's, and concluded that the archive had gone back. An entry that another ledger's leader had left in the archive did the same.

**Fix.** Only this ledger's marks and entries count as positions. Another ledger's ids are still skipped.

**Cost.** None.

**Test.** `what_another_ledger_has_left_costs_a_restore_no_batch`.
