# No coordinator started after a restore with no backup, once the first keys were deleted

**How it showed.** The keys were changed, and the old set's `objects/` deleted, as the guide allows. The ledger was then lost, and restored with only
`--last-id`. Every coordinator ended with "cannot open the keys `first`", so there was no API with which to add the right ones.

**Cause.** A ledger with no queue was taken for a new one, whose `default` must start with `first`.

**Fix.** If a restored ledger has no queue and `first` cannot be opened, the coordinator leads with no queue. Its log says to run
`tutti queue add default --keys-folder NAME`, and the ids carry on. A key store that does not answer is still an error.
If `first` is still in the store, `default` starts with it, since nothing is left to show that it was removed. The restore now says so.

**Test.** `a_restore_with_no_backup_goes_on_after_the_first_keys_are_deleted`, end to end.

**Cost.** Until the queue is added, clients are told that there is no such queue.

**A cancel got 404 meanwhile,** for an id that the restore had kept, though 404 means that an id was never given out. So it did in any queue that was
newer than the backup. It now gets the answer for a lost batch (`a_cancel_knows_the_restored_ids_of_a_queue_that_is_not_yet_added`, in the ledger's `rollback.rs`).
