# The sequencer's `rewind` missed a batch that was being saved

**Who found it.** An independent test of reorgs beside a settler.

**How it showed.** The sequencer was stopped just after a seal. `rewind` printed nothing and exited with 0, and the old block was then saved, proven and settled.

**Cause.** A save goes on after its client has gone. The cancel got 404 meanwhile, which `rewind` took for success.

**Fix.** `rewind` asks again for 15 seconds. If the batch has not come by then, it warns that a settler must be held back. So a save that takes longer can still be settled: the API cannot cancel an id that it has not given out.

**Cost.** `rewind` takes 15 seconds, and warns, if a seal never reached the cluster.

**Test.** `a_rewind_waits_for_a_batch_that_is_being_saved` in `examples/sequencer/tests/reorgs/mod.rs`.
