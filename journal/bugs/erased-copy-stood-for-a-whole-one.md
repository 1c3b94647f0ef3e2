# A copy that a restore had erased stood for a whole one, which was deleted

**How it showed.** In a test. A member set its copy aside halfway through a ledger's second restore. The ledger then went back to just after
the first, as it does on old disks, and was halted. At the member's next restart its whole copy was deleted, and only the erased one was kept.

**Cause.** A restore erases the batches first, and replaces the record of the last restore only at its end. That record is a milestone, so the
erased copy seemed to [have all the changes](restarts-filled-the-disk.md) of the whole one.

**Fix.** A copy whose database or log has a restore's erasure stands only for another erased one (`supersedes`, in `disk/mod.rs`). It does stand for
those, also where the erasure took its revisions, so restarts in the middle of a restore do not fill the disk.

**Test.** `copies::a_copy_that_a_restore_has_erased_stands_only_for_another_such`, in the guard's fault tests. It makes the restore's writes itself.

**Cost.** One more copy may be set aside.

**Found by** reading the code.
