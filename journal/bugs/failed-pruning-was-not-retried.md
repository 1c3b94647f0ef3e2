# A pruning that had failed waited for an outcome that might never come

**How it showed.** etcd refused writes for lack of space, for a second, while the leader was pruning 60,000 outcomes. `last_pruned` stopped at 1,000, and was still there 70 s later.
A ledger that is full of entries takes no batch, so it would have stayed full until the next leader.

**Cause.** The leader asks for a pruning when its term begins, after a change of the queue, and after each outcome. An error was only logged. To repeat `tutti queue set` changes nothing, so that asked for none.

**Fix.** The term notes each queue's failed pruning, and tries it again with each sweep, every 30 s, unless the queue has been removed. Each step works out afresh what the queue
must keep, so a late one obeys a setting that has been raised since.

**Test.** `a_pruning_that_has_failed_is_tried_again_unless_its_queue_is_removed`, in `crates/ledger/tests/pruning.rs`.

**Cost.** The next periodic sweep of unused chunks waits for that pruning.

**Found by** reading the code.
