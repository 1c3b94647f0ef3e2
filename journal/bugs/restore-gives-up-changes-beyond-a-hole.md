# A restore gives up waiting batches and settings beyond a hole

**Who found it.** A review of the restore.

**How it shows.** Two entries in a row are destroyed in every copy, before they are packed. The restore ends the log before them. Proofs, revocations and keys from beyond the hole return, and waiting batches and queues' settings do not.

**Cause.** The state after a hole is unknown, and [a restore joins no two states](../one-log/records.md).

**Fix.** Still open. Three designs were weighed against the code, and none was built.

| Design | Why not |
|---|---|
| Accept the batch again after the restore's `Gap` | That `Gap` has skipped its id, and a client may hear so before the next entry |
| Two `Gap`s around the batch | The first skips too few ids, and only the first restore after an entry counts for its proofs |
| A new edit, in the `Gap`'s own entry | It is a new format. A chained batch behind a lost id would fail all the same, since the hole may have moved the chain's end. And the hole may have changed the keys that the batch names |

**Cost.** The plan names the lost ids and the queues. The client sends those batches again, and the operator repeats the changes.

**Test.** The expected failure `a_restore_keeps_a_waiting_batch_and_a_queue_from_beyond_a_hole`.
