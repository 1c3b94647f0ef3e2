# After a restore with no backup, `default` came back by itself and gave out id 1 again

**How it showed.** `default` had given out ids, and was removed. Every disk was lost, and the ledger was restored with a `--last-id` only for the queue
that was in service. With no `queue add`, `default` was in service again, and gave id 1 to a second batch.

**Cause.** A restored ledger [adds a name that it does not know only with `--new`](restore-forgets-a-queue.md). But a leader adds `default` to any
ledger with no queue, and that did not ask.

**Fix.** After a restore, it does so only if the restore was given an id for `default`. Otherwise the cluster starts with no queue, and the log says so.

**Test.** `a_restore_that_was_not_told_of_default_does_not_bring_it_back_at_id_1`, end to end.

**Cost.** After such a restore, `default` needs `tutti queue add default --new`, like any other name.
