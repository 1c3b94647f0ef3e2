# The sequencer's `rewind N`, run twice, let it take another rollup's chain over

**How it showed.** With two blocks proven, `rewind 1` was run twice, as it would be if the first had been killed before it ended. Started on the wrong queue, the sequencer then
had its batch proven there, which broke that rollup's chain. After one `rewind 1` it [refuses](pending-rewind-took-over-a-chain.md).

**Cause.** A rewind to the last proven block is how an operator lets it take a queue over. The first rewind makes block N that block.

**Fix.** Such a rewind keeps the check of one that is still pending, unless that check has since refused a run. The progress records the refusal, whose words advise this very command.

**Test.** `a_repeated_rewind_takes_a_queue_over_only_after_a_refusal`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** `progress.json` has a new field, which an older sequencer ignores, and is written once more at each check. A queue can be taken over only after a run has been refused. [A first rewind](reorg-of-unproven-blocks-took-over-a-chain.md) was fixed later.

**Found by** reading the code.
