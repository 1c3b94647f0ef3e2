# The sequencer's steps for a reorg got the old blocks settled

**Who found it.** An independent test of the settler and the clients.

**How it showed.** Block 2 was saved, and had no proof yet. The operator followed the README's three steps for a reorg. The old block was then proven and settled, and the contract could never take the new one.

**Cause.** The example sequencer waited for the outcomes of the batches that it had abandoned, and cancelled none. Each was the queue's last proof until the new block had one, and a settler goes by that proof.
docs/building/submitting.md gave every client the same advice: "wait for its outcome, or cancel it". And nothing could hold a settler back from an abandoned block that had its proof already.

**Fix.** The sequencer lists each batch, with its cluster and queue, in `sealed.json` before it seals it. `rewind` cancels those on the list at once. If it cannot, the next `run` does so before anything else.
Cancelling only at the next start would have left all the time that the operator takes to replace the blocks. Cancelling the four ids after the last receipt would need no list, but would cancel another rollup's batches after a wrong `--queue`.
For blocks that are proven, the settler has `--hold-after`, and docs/building/settler.md has the steps.

**Cost.** One small synced write before each seal, and one after each outcome. `rewind` waits up to 15 s for each batch if the cluster is down. A batch that an earlier sequencer left in flight gets on the list only when this one sends it again.

**Test.** `a_rewind_cancels_the_blocks_in_flight` and `the_next_run_cancels_what_a_rewind_could_not`, in examples/sequencer.
