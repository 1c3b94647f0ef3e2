# The sequencer rewound another rollup's chain

**How it showed.** It was started on the wrong queue. Its batch failed for the broken chain, as it should. It sent that again with a rewind and got a proof, and
the queue's own next batch failed.

**Cause.** Every attempt after a failure asked to rewind. That is needed only to undo the sequencer's own proofs, as when an empty batch is cancelled
and the next is proven.

**Fix.** After a failure it finds the last proof before that batch. Unless that ends where one of its own blocks does, it exits. `sequencer rewind`
still takes a queue over.

**Test.** `a_batch_fails`, in `every_block_is_proven_whatever_fails`, which used to expect the takeover. `a_cancelled_block_is_sent_again` now has the failure
that needs no operator.

**Cost.** After a stray client's proof, the sequencer needs an operator.
