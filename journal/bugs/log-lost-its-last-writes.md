# A log that had lost only its last writes passed for a whole one

**Who found it.** A review of [an earlier fix](half-a-log-passed-for-a-whole-one.md).

**How it showed.** A batch was saved on two members while the third lagged. One of the two lost its disk, and the other's log was cut short just before the batch. That log then vouched that the third member lacked nothing.

**Cause.** The only sign of a short log was a database that is ahead of it, and etcd saves its database up to 100 ms late.

**Fix.** etcd makes each segment 64 MB long, and shortens one only as it starts, to drop a torn write. So once etcd works, the guard notes in the empty file `etcd/full-length` that the last segment has its full length.
It deletes that note before the next start. A short segment beside the note is damaged (`guard/src/disk/length.rs`). Calling every short segment damaged would condemn the logs that etcd has mended under earlier releases.

No guard can find a log whose last records are zeroed in place. Its bytes are those of a log whose last write was never synced, as after a power failure, and one lost disk must then need no operator.
In that case both copies of the write are destroyed, and the coordinators' marks halt the ledger. A log that etcd has shortened, or a copy without the note, is judged by its database as before.

**Cost.** One empty file, which earlier releases ignore. If an earlier release starts a member that has the note, and etcd mends its log, this release later replaces that copy.

**Test.** `a_log_that_has_lost_only_its_last_writes_does_not_vouch_for_a_member_that_lags`.
