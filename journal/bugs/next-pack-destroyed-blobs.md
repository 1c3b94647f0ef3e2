# The next `pack` destroyed the only copy of a proven batch's blobs

**How it showed.** `pack … --out batch`, twice, as the documents have it. The second replaced `batch.blobs`, so the first proof could never settle, nor any after it.
`generate` did the same, and so did the sequencer after a reorg.

**Cause.** Only a pipe's blobs were named by their point.

**Fix.** All three first keep the blobs in `STATE.blobs/POINT.blobs`, with `Blobs::keep`. `payments open` makes their openings again.

**Test.** `a_batchs_blobs_outlast_the_next_batch_of_that_name`, and for the sequencer `a_stranger_rebuilds_the_settled_root`.

**Cost.** One more file is written and synced before the seal: 640 KiB for 40,000 payments. It stays until you delete it.
