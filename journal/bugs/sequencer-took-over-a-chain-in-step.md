# The sequencer still rewound a rollup that was in step with it

**How it showed.** Two rollups had each proven one batch. The sequencer was restarted on the other's queue and rewound it, so that rollup's next batch failed.

**Cause.** [The check](sequencer-took-over-a-chain.md) read only the batches after the id of its own last receipt, and there were none.

**Fix.** It reads that id too. Its outcome must be this rollup's proof, or have been lost by a restore.

**Test.** `another_rollup_with_the_same_last_id_keeps_its_chain`.

**Cost.** One more request after a failed batch. It also [stopped at a pruned id](sequencer-stops-at-a-pruned-id.md), so the check now reads the last proof instead.

**Found by** testing the fix for that check.
