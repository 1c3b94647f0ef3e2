# One failed read made a restore lose what its plan kept

**Who found it.** An independent test of the leads that others had left.

**How it showed.** The plan said that a batch still waited. One read of its body then failed, and the restore lost the batch, and succeeded. `fork` likewise succeeded on a backup with a hole, and `init --new-archive` without a body.

**Cause.** The restore acted on its third reading, which it never compared with the plan, and took an unreadable object for a lost one.

**Fix.** Backups are read once. Each later reading of the copies must keep all that the plan kept, and so must the copying. What a disk fails to read stops the restore, unless another copy has it or the restore has `--lost`. An object that can be read, and has the wrong hash, is named in the plan. `fork` checks its backup first.

**Cost.** A restore past a bad sector needs `--lost`.

**Test.** `a_failed_read_at_any_moment_of_a_restore_loses_nothing`.
