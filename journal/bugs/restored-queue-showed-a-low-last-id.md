# After a restore, lists of queues showed too low a last id

**How it showed.** Batch 2 waited in a backup, which was restored with `--last-id 30`. Until it was proven, `tutti queue list` gave 2 as the last id, which an
operator might give to a second restore. The status gave a backlog of 29.

**Cause.** The scheduler knows only the batches that wait, and not the skipped ids behind them. The status counted those ids as batches.

**Fix.** In a restored ledger, lists take the last id from the ledger, and the status takes the backlog from the scheduler.

**Test.** `the_ids_that_a_restore_skipped_count_as_given_out_and_not_as_backlog`, end to end.

**Cost.** One more read of a restored ledger for each list or status. A skipped id still reads as `accepted` until its turn comes, as outcomes are in order.
