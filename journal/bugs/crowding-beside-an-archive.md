# With an archive, one queue that crowds the ledger still gets the others refused

**Found by** running the ledger's tests with an archive too. It is open.

**Cause.** A crowded ledger takes the batches of a queue whose every new outcome prunes an old one. `Queue::crowding` counts no queue as such if the ledger has an archive, since pruning stops while the archive's files of
outcomes or their second copies cannot be written. The two tests of that rule ran with no archive, though an archive is the default.

**No fix was tried.** A fix must go by whether each queue's pruning has really kept up, or a failing archive would let the store outgrow its members' memory.

**Expected failure.** `one_queues_failures_crowd_out_no_other_queue_beside_an_archive`.
