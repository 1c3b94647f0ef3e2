# A backup that turned up was refused for a batch that it did not hold

**Who found it.** An independent test of the operator's tools. It is open.

**How it showed.** The lost history had gone from `first` to `v2` to `v3`. After the restore, the operator repeated only the change to `v3`, and batch 5 was proven. A backup that ended at batch 4 was then refused, for disagreeing "on batch 5". Nothing was erased, but the backup's proofs stayed lost.

**Cause.** A batch's record names its keys by their index, and `v3` had another index in each history. [The record with more used sets wins](late-backup-undid-later-changes.md), and would take batch 5 for one of `v2`.

**Why it is open.** No cure was built. It must match the sets by their manifests, and renumber one side's batches. The files of outcomes hold such records too, with no list of sets, and are never rewritten for that.
To let the served record win, with the other's sets at its end, would give some of the backup's batches a wrong set, and so perhaps a wrong chain.

**Test.** The expected failure is `a_late_backup_is_joined_though_only_its_last_change_of_keys_was_repeated`.
