# After a right restore, the sequencer said at every start that ids had fallen

**How it showed.** A restore lost the batch of block 2, and block 3 was saved after it, as batch 3. At the next start block 2 got id 4, and block 3's idempotency key
got id 3 again. The sequencer exited, then and at every start.

**Cause.** It took any id that was not above the last for a ledger that had gone back.

**Fix.** If the id is lower, and the queue still has the higher one, nothing has gone back. The batch then counts as failed, so its block is sent again under a new key.

**Test.** `a_block_that_was_sent_after_a_lost_one_is_sent_again`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** The blocks that were in flight are proven again.
