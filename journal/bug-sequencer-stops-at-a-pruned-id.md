# The sequencer exits at every start if the id of its last receipt is pruned

**This is still open.**

**How it showed.** With `--keep-outcomes 1`, after a restore with no backup, one batch was cancelled. The sequencer then exited with 410 at each start,
and did not send the block again. The error does not name `rewind`.

**Cause.** It came with [the fix that spares a rollup that is in step](bug-sequencer-took-over-a-chain-in-step.md), which also reads the batch of the last receipt.

**Fix.** None yet, and none was tried.

**Test.** None yet.

**Found by** a tester of the clients.
