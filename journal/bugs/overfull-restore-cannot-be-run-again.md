# A restore that had overfilled etcd could not be run again

**How it showed.** The members had `--quota-mib 64`. A restore with `--last-id 900000` failed with "the ledger is full". So did the next, with `--last-id 1`,
which needs a few kilobytes. Nothing was lost, since the backup was whole.

**Cause.** A restore erases the last try in the transaction that takes the seat, whose puts a full etcd refuses.

**Fix.** If that is refused, the restore erases the last try in a transaction with no put, and waits up to two minutes for the guards to free the room.
That alone would not be safe: a try that was only paused would still hold the seat, go on, and open a ledger with entries missing. So a restore now also
keeps a copy of its seat under the key `restoring`, which all its writes check, and which the erasure deletes. The seat itself stays, so no epoch is used twice.

Only an unfinished restore is erased in this way, never a halted ledger. Nor is one by a build from before this fix, which has no such key.

**Test.** `a_restore_that_has_filled_its_store_can_be_run_again_with_fewer_ids`, in `crates/ledger/tests/room.rs`, and the two tests after it.

**Cost.** One more key, while a restore is under way. If something else keeps the store full, the second try says so only after the wait. On a busy
machine the erasure may take longer than the 5 s that a write gets. That try then ends with an error, and one a few seconds later succeeds.
