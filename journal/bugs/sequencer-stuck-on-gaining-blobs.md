# A sequencer that was given `--blobs` with a batch in flight exited at every start

**How it showed.** A queue was switched to keys with blobs, and its sequencer was restarted with `--blobs`. Each start ended with "this Idempotency-Key was used for another batch".

**Cause.** The block in flight was packed again with blobs, so its old key came with other bytes.

**Fix.** If a block's key is taken, the sequencer packs it the other way, with or without blobs, and sends that under the same key. That finds the batch in flight, with its id, or is
refused too. The error then says what to do. Beginning a new attempt would also have ended the exits, but a taken key may be another rollup's, and an attempt rewinds the queue.

`--payments-per-slice` must still be changed only when no batch is in flight, as the sequencer's README says.

**Test.** `blocks_in_flight_outlast_a_change_to_blobs_and_back`, in `examples/sequencer/tests/cluster.rs`.

**Cost.** Up to four blocks are packed and sent once more. If that is refused too, as when the key is another rollup's, the block's file of blobs is left behind, even without `--blobs`.
