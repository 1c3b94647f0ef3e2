# A ledger that was lost, or being restored, said that there was no such queue

**How it showed.** The reads with which an upload begins, of its queue and of its idempotency key, gave "there is no queue". That is a 404,
which a client takes as final.

**Cause.** Only reads of the progress were compared with the high-water mark. A restore erases the queues first, and writes them last.

**Fix.** A queue is denied only if it is missing both before and after a check that the ledger has not gone back. Otherwise the answer is 503.

**Test.** `a_ledger_that_is_lost_or_being_restored_does_not_say_that_there_is_no_such_queue`, in `crates/ledger/tests/pauses.rs`.

**Cost.** Two more reads before a 404 for a queue.
