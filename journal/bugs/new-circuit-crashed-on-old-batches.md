# After a switch of keys, a batch that crashed the new circuit got 503 for ever

**How it showed.** By reading, and then on real processes. The new circuit's `split` aborted on a batch of the old format, where it should have refused it.
That batch fitted the old keys, and got 503 until some client sent one for the new keys. A new leader began again.

**Cause.** A crash in a split counts only if [a control](a-leaders-trouble-with-its-splits.md) passes, and the control was the last batch that this coordinator had taken
under those keys. There was none.

**Fix.** Until there is one, the control is the circuit's example, as it is [for a check](poisoned-batch-waited-for-a-control.md). It is split within an upload's
limits, and kept once it has passed. So a leader that has saved nothing also gives 400 for a batch that crashes its split, and not 503.

A circom circuit's example is not a batch, so it has no such control. Its `split` is Tutti's own code, and refuses a batch for other keys.

**Test.** `a_batch_that_crashes_the_new_circuit_is_saved_under_the_old_keys`, in `end_to_end/changing_keys.rs`.

**Cost.** The first such upload waits while the example is made, which for 40,000 payments takes 3 to 5 s. So does each upload, twice, while the example fails too.

**Found by** reading the code.
