# A replay or a resumed leader deleted a body's only copy

**Who found it.** A review of the design, and an independent test of the archive, both by reading.

**How it showed.** In a test, a leader that was resumed in the middle of an upload deleted that body from the archive, after the batch had been acknowledged. A replay skipped the rescue of a body if one read timed out, and then erased the store.

**Cause.** The leader deleted on its memory's word alone. The replay read a failure as "nothing to rescue".

**Fix.** A leader deletes the body of a failed upload only once a new probe shows no entry beyond its own. A replay leaves the store's copy in place unless it has read a sound one in the archive, and stops at a failed read: see [the planner](../etcd-ledger/recovery.md).

**Cost.** One more probe for each failed upload, off the path of any request.

**Test.** `a_leader_that_is_resumed_during_an_upload_deletes_no_acknowledged_body` and `no_spoilt_call_makes_a_replay_to_old_disks_lose_anything`.
