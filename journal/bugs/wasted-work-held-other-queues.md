# One queue's abandoned and cancelled batches held other queues' saved ones

## How it showed

A client streamed most of a batch, hung up, and began again. Now and then it saved a replay, which fails at once. Another queue's
saved batch got no outcome for as long as that lasted, unless it had a due time. Whole batches that were each cancelled before their
proof did the same.

## Cause

An open batch goes before those that are beyond their reservations. The only brake counted abandoned uploads, and any save
released it, even one that cost no work. And queues take turns by when each was last served, which a batch that was cancelled,
broke the chain or was withdrawn did not change. So such a queue was always next.

## Fix

The brake counts every batch that got work and no proof, and only a proof releases it. A batch that is dropped in its queue's
turn ends that turn.

## Test

`no_stream_of_uploads_holds_a_background_batch_for_much_more_than_its_cadence` and
`a_queue_whose_batches_are_all_cancelled_has_had_its_turn`, in `simulator/tests/streaming.rs`.

## Cost

After three failed or cancelled batches in a row, a queue's uploads get early work only from idle workers, until its next proof.
