# After a restore, a cancel succeeded for a batch whose proof was published

**How it showed.** A batch waits when a backup is taken, and is then proven. The ledger is lost and restored. A cancel of that batch got
200, which says that it has no proof. The batches behind it then broke the chain, and read as plainly failed, though they had proofs too.

**Cause.** The restored ledger is the same whether the batch was proven, cancelled or neither after the backup. It answered as if it knew.

**Fix.** Such a cancel is saved, so that an operator can clear the queue or repeat a cancel that was lost. But the batch's record says that it is *in doubt*,
and backups carry that. The cancel gets 410, as it does once an outcome is pruned: the ledger no longer knows. The outcome has `"lost": true`, at
which the client, `payments rewind` and the example sequencer already stop. A cancel of an id that a restore has skipped gets 410 too. It got 409, which
must mean that a proof is published.

From such a batch on, the chain may differ from the lost ledger's. So the write that publishes it marks the next batch from the backup, and so on. One
that is marked and breaks the chain shows as lost. A restore marks the batches behind one whose body is gone in the same way. An invalid batch fails
as usual, since no ledger can have proven it.

| Tried or weighed | Why not |
|---|---|
| Refuse the cancel | A batch that cannot be proven would stay in its queue for ever, and a lost cancel could not be repeated. |
| Doubt every batch from before the restore, with no mark (`a030735`) | A cancel that was confirmed before the backup read as lost, and its repeat got 409. It was undone. |
| Answer 202 | A client that takes any 2xx for success would believe that there is no proof. |

A cancel that came after the backup is lost with the ledger, like any other write. Unless it is repeated, the batch is proven, and a rival
behind it fails, and [shows as lost](rival-after-a-restore.md). Only to prove no batch of a backup would prevent that.

**Test.** `a_restored_ledger_denies_no_proof_that_came_after_its_backup`, end to end. In the ledger's `rollback.rs`,
`a_batch_that_was_proven_after_the_backup_cannot_be_cancelled` and the two tests after it.

**Cost.** The byte of a batch's record that said whether it is cancelled has two more values. Earlier records and backups read as before, but a build from before
this fix cannot read a record that is in doubt. No release has had this format. After a planned restore, which has lost nothing, such a cancel gets 410 too.

**Found by** reading the code.
