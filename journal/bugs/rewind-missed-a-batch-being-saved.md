# The sequencer's `rewind` missed a batch that was being saved

**Who found it.** An independent test of reorgs beside a settler.

**How it showed.** The sequencer was stopped just after a seal. `rewind` printed nothing and exited with 0, and the old block was then saved, proven and settled.

**Cause.** A save goes on after its client has gone. The cancel got 404 meanwhile, which `rewind` took for success.

**Fix.** `rewind` sends an empty batch under the same id, and cancels whichever of the two is saved. The next `run` does the same if `rewind` could not.
The first fix asked again for 15 seconds, and so missed a save that took longer.

**Cost.** If a seal never reached the cluster, its id goes to a cancelled batch.

**Test.** `a_rewind_stops_a_batch_however_late_it_comes` in `examples/sequencer/tests/reorgs/mod.rs`.
