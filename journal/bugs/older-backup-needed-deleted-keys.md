# No coordinator started from a backup that named only deleted keys

**How it showed.** The keys were changed, and the old set's `objects/` deleted. The ledger was then lost, and restored from a backup that was older than
the change. Every coordinator ended with "cannot open the keys `first`", so the change could not be repeated, and the backup's outcomes could not be read.

**Cause.** A coordinator neither started nor led unless it could open some queue's keys. [An earlier fix](restore-needed-deleted-keys.md) covered only
a restored ledger with no queue.

**Fix.** If the ledger was restored, and every mirror says that it lacks each queue's current set, the coordinator leads all the same, and its log says to
repeat the change. A key store that does not answer, and a program with another circuit, are still errors.

**Test.** `a_backup_from_before_a_change_of_keys_goes_on_after_the_old_keys_are_deleted`, end to end.

**Cost.** A ledger counts as restored for ever. So there a new coordinator whose own key store has the manifest and no objects now starts, and may lead. It
[gives way](leader-without-keys-kept-its-seat.md) at the first upload that finds the other queues idle, or once a saved batch has waited five minutes.
