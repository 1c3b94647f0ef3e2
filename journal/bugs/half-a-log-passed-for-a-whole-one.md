# Half a log, or one with a hole, passed for a whole one

**Who found it.** An independent test of the ledger, and a review of the design.

**How it showed.** With no archive, a batch was saved on two members while the third lagged. All stopped, and one of the two lost its disk. The other's log was cut short by a copy that had not ended, or had a bad bit.
The guards went on from the member that lagged, and the batch was lost.

**Cause.** The guard took any bad record in the last segment for a torn write. It saw that the database was ahead of the log, but blamed the database, and the plan took that log as proof that the third member lacked nothing.
The reader also adopted each segment's opening checksum unchecked, passed over gaps in the indexes, and never read a running member's log.

**Fix.** A bad record ends a log only if a write can have been torn there: the file ends in the record, or one of its sectors is zeros. That is etcd's own rule. The checksum must carry over each seam, and the indexes must follow on
(`guard/src/disk/segment.rs`, `disk/mod.rs`). A disk whose database is ahead of its log counts as lost, so its log vouches for nobody. A running member's log is read every 30 s.

A short last segment is no sign by itself, since etcd cuts the file after a torn write. A synced note of the log's end was not needed, since the database's index is such a note.
That index is up to 100 ms old, so a log that loses just its last 100 ms [needs another sign](log-lost-its-last-writes.md).

**Cost.** A bad bit that raises the database's index, beside a lost disk, now needs `tutti ledger recover`: nothing tells it from a log that is cut short. Each reading of a running log takes up to 128 MB of memory for a moment.

**Test.** `guard/tests/faults/logs.rs`, and `a_log_with_a_hole_is_damaged`.
