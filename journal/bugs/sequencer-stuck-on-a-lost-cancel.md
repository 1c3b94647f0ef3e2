# After a restore and a cancel, the sequencer exited at every start

**How it showed.** A block's batch waited in a backup, and was cancelled after the restore, so it showed as lost. Each start sent the block, got that id, and exited.

**Cause.** The sequencer left a lost outcome to its next start, which uses the same idempotency key. A restore forgets the keys of later batches, but not of those in the backup.

**Fix.** It begins a new attempt, as after a failure, and only then exits. The next start has new keys.

**Test.** `a_block_that_is_cancelled_after_a_restore_is_sent_again`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** None.
