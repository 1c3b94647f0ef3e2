# A catch-up dropped a record that only the archive had

**Who found it.** An independent test of the archive.

**How it showed.** Every member had lost an outcome. After a short outage of the archive, a restore no longer brought that outcome back.

**Cause.** A catch-up replaced the archive's state with the store's. It dropped idempotency keys and revocations in the same way, and failed on a damaged one.

**Fix.** The new state gets whatever the store has lost of the archive's last state: see [the planner](../etcd-ledger/recovery.md). A value that changes, such as a queue's progress, is never taken from the older copy.
An unreadable entry is passed over only if the store accounts for every id, since a new state is what mends such a log.

**Cost.** A catch-up reads a checkpoint and the entries since.

**Test.** `a_catch_up_keeps_each_record_that_only_the_archive_has` and `no_spoilt_call_makes_a_catch_up_lose_anything`.
