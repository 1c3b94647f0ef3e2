# A batch that showed as lost could not be sent again with its key

**Who found it.** An independent test of the operator's tools, from the code. It then showed on real processes.

**How it showed.** A lone coordinator's file went back to when a batch waited, whose body had been deleted since. After a backup and a restore the batch showed as lost, which tells its client to send it again.
With the same `Idempotency-Key`, the client got 202 and the lost id, and nothing was saved.

**Cause.** A restore from a backup alone dropped the record of such a batch, but kept its key. A restore with an archive already dropped both.

**Fix.** The key is dropped with the record.

**Cost.** None. A ledger that was restored before this fix keeps such a key.

**Test.** The case `a_batch_whose_body_a_backup_lacks_is_saved_when_it_is_sent_again`.
