# A sequencer with a rewind pending took another rollup's chain over

**How it showed.** The sequencer was stopped after a failed batch or a reorg, before the next proof, and started on the wrong queue. Its batch was proven there,
which broke that rollup's chain.

**Cause.** [The check](sequencer-took-over-a-chain.md) ran only when a batch failed, and a batch that rewinds does not fail. The progress did not say
whether an operator had asked to take a queue over.

**Fix.** The progress says so. Any other pending rewind is checked at each start, and after each further failure. Only `rewind N` with the last proven block takes a queue over.

**Test.** `a_pending_rewind_leaves_another_rollups_chain_alone`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** Two more requests at such a start. `progress.json` has a new field, and a rewind that an older sequencer left pending is not checked.

**Found by** reading the code.
