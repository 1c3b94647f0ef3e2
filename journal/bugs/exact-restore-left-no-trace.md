# A restore with the exact last id recorded no restore

**Who found it.** Independent tests of the operator's tools and of the archive.

**How it showed.** A batch that was proven while the archive was behind could be cancelled after the restore, with 200. Also, after a restore beside a damaged log, `last_pruned` counted outcomes that the archive served.

**Cause.** A restore was recorded only if it skipped an id, though outcomes, cancels and queues can be missing too. What is gone was read only from the archive's last whole state.

**Fix.** `--last-id` always records a restore, unless it repeats the last one and adds nothing. What is gone follows from the files of outcomes themselves.

**Cost.** None. `last_pruned` is still one number, so if a ledger was pruned with `--no-archive` after it had an archive, it also counts the older outcomes that the archive serves.

**Test.** `a_restore_with_the_exact_last_id_counts_as_one_and_its_repeat_does_not` and `no_filed_outcome_counts_as_gone_after_a_restore_beside_a_damaged_log`.
