# A restore that has overfilled etcd cannot be run again

**This is still open.**

**How it showed.** The members had `--quota-mib 64`. A restore with `--last-id 900000` failed with "the ledger is full". So did the next, with `--last-id 1`,
which needs a few kilobytes. Nothing is lost, since the backup is whole.

**Cause.** A restore does not look at the room that is left. And it erases the last try in the transaction that takes the seat, whose puts a full etcd refuses.

**Fix.** None yet, and none was tried. To erase first, in a transaction with no put, is not safe alone: another restore that still holds the seat would go on,
and open a ledger with entries missing.

**Test.** `a_restore_that_has_filled_its_store_can_be_run_again_with_fewer_ids`, in `crates/ledger/tests/room.rs`, is expected to fail.

**Found by** a tester of the operator's commands.
