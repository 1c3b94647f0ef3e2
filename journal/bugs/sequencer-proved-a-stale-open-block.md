# The sequencer proved an open file that was not the block

**How it showed.** A mempool left `1.open` behind, and wrote the whole block under another name, which it renamed to `1.json`. The sequencer sealed what the
open file had, and kept that proof as the block's receipt.

**Cause.** It took the closed name's existence to mean that its own file had been renamed.

**Fix.** Before the seal it compares the closed block with all that it has read. If they differ, it drops the upload and sends the closed block.

**Test.** `a_closed_block_counts_whatever_was_in_the_open_one`.

**Cost.** The block stays in memory, and is read again before the seal: 13 MB for 40,000 payments.
