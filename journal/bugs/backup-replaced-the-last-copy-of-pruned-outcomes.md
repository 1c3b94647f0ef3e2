# A backup replaced the last copy of pruned outcomes

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** A file in `outcomes/` was damaged, and its second copy was lost. The next backup replaced the file that still had 20 of those proofs.

**Cause.** A backup read no archive, and took every pruned outcome to be safe there. It did so after `init --new-archive` too.

**Fix.** The backup looks up each outcome that it would drop (`backup/replace.rs`). If the archive has lost one, the backup fails. If the archive cannot be read, the earlier file is kept under another name:
to fail then would stop the backups just while the archive is down. The command finds a folder by the store's list of places, so an existing job needs no new flag.

At first the coordinators noted each loss in the store. That left the time until a read or the scrub met the loss, which can be days, so those notes are gone.

A review found one more way, which a test then showed. A ledger whose new archive was behind passed for one with `--no-archive`, so outcomes that had gone with the old archive counted as deleted on purpose.
Only a leader that was given no archive now leaves the voucher out of its record, and the backup goes by that.
An independent test of the operator's tools found another. Just after `init --new-archive`, a ledger seemed never to have had an archive, and a file by `55409c0c` does not say. That command now records how far each queue had pruned, under `archive-lost`.

**Cost.** One read of the archive for each 64 outcomes that are dropped. With a bucket and no `--archive`, the kept files pile up until that flag is given.

**Test.** `a_backup_never_replaces_the_file_that_has_outcomes_which_the_archive_has_lost` and the two tests after it.

## After a restore with no archive

**Who found it.** Another independent test of the operator's tools.

**How it showed.** The disk and the archive were lost. Tuesday's backup was restored, and the coordinator went on with `--no-archive`. The next routine backup replaced Monday's file, which had the only proofs of 1 to 40, and said nothing.

**Cause.** A backup says how far each queue has pruned, but not whether into an archive. Only `--new-archive` wrote `archive-lost`, so the restored ledger took all those outcomes for deleted on purpose.

**Fix.** Every restore from a backup alone writes `archive-lost`, in the write that opens the ledger (`backup/restore.rs`).
To write it only if the backup has had an archive was rejected: a file by `55409c0c` does not say, and neither does one that was taken just after `--new-archive`.

**Cost.** A restored ledger keeps each older file once, as `FILE.kept-DIGEST`, even if `--keep-outcomes` had deleted that file's outcomes on purpose.

**Test.** `a_backup_keeps_a_file_whose_outcomes_were_pruned_into_an_archive_before_a_restore_with_none`.
