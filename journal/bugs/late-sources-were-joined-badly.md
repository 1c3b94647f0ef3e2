# A restore with a backup or a disk that turned up late lost what that had, or stranded a batch

**Who found it.** An independent test of the operator's tools.

**How it showed.** A repeated restore ignored a backup with the only sound body of a waiting batch. After `--new-archive`, a replay erased an old disk's last copy of some proofs, and a restore ignored an old backup's. And a backup's change of keys took a waiting batch's keys out of service.

**Cause.** A restore counted as a repeat by its records alone. Outcomes that were lost with an archive counted as deleted on purpose. A queue's record came from one source, and its batches from all.

**Fix.** A body that the backup adds makes the restore no repeat. A recovery keeps every outcome that the archive lacks, even if its id counts as gone. A restore that would strand a batch changes nothing, and says to let that batch finish first.

**Cost.** An outcome that was deleted on purpose also comes back, if an old disk or backup that has it is joined with an archive.

**Test.** `a_repeated_restore_takes_a_missing_body_from_the_backup` and the two tests after it.
