# After a restore, a rival whose proof was published read as plainly failed

**How it showed.** Batches 2 and 3 started from the same state, and both waited in a backup. Then 2 was cancelled, and 3 was proven. The ledger was lost and
restored, and nobody repeated the cancel. Now 2 was proven, and 3 broke the chain. It read as `failed`, with no `lost`, and its cancel got 200, which
says that it has no proof.

**Cause.** [Doubt](cancel-after-a-restore.md) began only at a cancel that came after the restore. The chain can also part from the lost ledger's at a cancel
that the restore has lost.

**Fix.** The write that publishes a proof looks for a batch from the backup that would have kept the chain had this one been cancelled, and does not keep it now.
It marks the first such batch as in doubt, which passes that on as before. A batch that came after the restore fails as usual.

**Test.** `a_rival_that_waited_in_a_backup_is_in_doubt_and_so_are_those_behind_it`, in `crates/ledger/tests/rollback.rs`, and
`the_chain_and_a_cancel_hold_across_a_restore`, end to end. That one had expected the plain failure. It still demands the same reason, and now `lost` too.

**Cost.** Such a rival shows as lost after a planned restore too, since the restored ledger cannot tell the two cases apart. A build from before there was doubt
cannot read its record: it serves the outcome, but takes no backup.

**Found by** testing the fix for a cancel after a restore.
