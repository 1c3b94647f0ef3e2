# A reorg of blocks that were not proven yet let the sequencer take another rollup's chain over

**How it showed.** With two blocks proven, `rewind 2` was run once, as it must be before block 3 is replaced. Started on the wrong queue, the sequencer had its batch
proven there, which broke that rollup's chain. After `rewind 1` it refused.

**Cause.** A rewind to the last proven block meant leave to take a queue over, unless it [repeated one](repeated-rewind-took-over-a-chain.md). But it is also the step for the commonest reorg.

**Fix.** It gives that leave only after a run has been refused. A receipt clears the refusal.

**Test.** The last part of `a_pending_rewind_leaves_another_rollups_chain_alone`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** Two more requests at the start after such a rewind. To take a queue over on purpose, the sequencer must be refused there once.

**Found by** testing the fix for a repeated rewind.
