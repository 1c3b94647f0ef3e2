# The status did not say that the mark could not be saved

**How it showed.** The disk of a coordinator's high-water mark failed after the start. The coordinator served on, its mark fell behind, and `problems` was empty.

**Cause.** A failed write of the mark was only a line in the log.

**Fix.** The leader's status names the file and the error, until a write succeeds. That is tried whenever the mark moves.
A standby's file is named once it leads. A write that hangs is not named.

**Test.** `the_status_names_a_mark_that_could_not_be_saved`, in `end_to_end/old_ledger.rs`.

**Cost.** None.

**Found by** testing the fix for [a mark file that was never written](mark-file-was-never-written.md).
