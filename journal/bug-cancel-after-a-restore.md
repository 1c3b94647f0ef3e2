# After a restore, a cancel succeeded for a batch whose proof was published

**How it showed.** A batch waits when a backup is taken, and is then proven. The ledger is lost and restored. A cancel of that batch got
200, which says that it has no proof. The batches behind it then broke the chain, and read as plainly failed, though they had proofs too.

**Cause.** The restored ledger is the same whether the batch was proven, cancelled or neither after the backup. It answered as if it knew.

**Fix.** The ledger already records the last ids at its restore, and a waiting batch with such an id came from the backup. Its cancel is
saved, so that an operator can clear the queue or repeat a cancel that was lost, but gets 409. If it is cancelled or breaks the chain, its
outcome has `"lost": true`, at which the client, `payments rewind` and the example sequencer already stop. An invalid batch fails as usual,
since no ledger can have proven it.

**Test.** `a_batch_that_was_proven_after_the_backup_cannot_be_cancelled` in the ledger's `rollback.rs`, and the end-to-end test
`a_restored_ledger_denies_no_proof_that_came_after_its_backup`.

**Cost.** No format changes. A batch that waited in the backup shows as lost even if it was cancelled before the backup, or would have
broken the chain anyway.

**What remains.** A cancel that came after the backup is lost with the ledger, like any other write. Unless it is repeated, the batch is
proven. Only to prove no batch of a backup would prevent that.

**Found by** a tester, by reading.
