# An empty child of a failed first batch freed the chain

**How it showed.** Before a queue's first proof, a batch from A to B was cancelled. Its child was empty, from B to B, and failed. The next, from B to C,
was proven, and so the correction from A failed.

**Cause.** A failed batch that ends where it starts bars no start, since its replacement would begin there. That also lifted the bar that it had itself failed by.
The simulator's referee had the same rule.

**Fix.** A failed batch that ends at the barred state leaves it barred (`Tip::after`).

**Test.** `an_empty_child_of_a_failed_first_batch_does_not_free_the_chain`, in `scheduler/tests/chain.rs`.

**Cost.** If a batch that would have ended at your true first state has failed, empty batches from there now fail each time, where only the first did. Send one with a rewind.
