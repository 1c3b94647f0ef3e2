# A member that was stopped while it joined was called empty

**Who found it.** An independent test of the core.

**How it showed.** A member had moved its whole copy to `previous/`, and stopped before it had a new one. The other two disks were lost. The status said that it had an empty disk, and advised `init` or a restore.
Beside one old disk it advised `recover`, which would go on from that disk and set the better copy aside.

**Cause.** The advice looked only at the copies in use.

**Fix.** The status says that the member has no copy in use. Whenever the guards wait for an operator, it tells how to put the earlier copy back before `recover` (`guard/src/admin.rs`).
A guard does not do that by itself, since an earlier copy may be one that a restore or a recovery has abandoned.

**Cost.** None.

**Test.** `a_member_that_has_left_to_join_again_is_not_called_empty`.
