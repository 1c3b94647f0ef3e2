# After a restore, a cancel succeeds for a batch whose proof was published

**How it showed.** A batch waits when a backup is taken, and is then proven. The ledger is lost and restored. A cancel of that batch is
recorded, which promises that it never gets a proof. Yet one exists.

**Cause.** The restored ledger is the same whether the batch was proven, cancelled or neither after the backup.

**Fix.** None yet. To refuse every such cancel would undo one that got 200 after the backup, which an operator must be able to repeat, and would leave
a batch that cannot be proven in its queue for ever. The cancel could be recorded and answered as being in doubt. That needs a new answer in the API, and
a mark on each batch that waited in the backup, so that a repeated request gets the same answer.

We tried it without a mark, in `a030735`: each batch from before the restore was in doubt. But then one whose cancel was confirmed before the backup read as
lost, and a repeat of that cancel got 409. Two tests showed it, and it was undone. The next try must tell a cancel in the backup from a later one.

**Test.** `a_batch_that_was_proven_after_the_backup_cannot_be_cancelled`, in the ledger's `rollback.rs`. It is expected to fail.

**Cost.** None.

**Found by** a tester, by reading.
