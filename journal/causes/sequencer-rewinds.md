# The example sequencer had to work out whose chain it was on

**A rewind should name the state that it expects, so that the ledger can compare.**

A rewind was a plain yes or no, which admitted any batch. So the sequencer worked out from old receipts whether the chain was its own.
Pruning, restores and reorgs each broke that reasoning, and each fix led to the next.

The cure is [a rewind that names the end of the chain](../named-ids.md).

## What we learned

- **Put a condition where the fact is.** The ledger knows where a chain ends, and a client can only infer that.
- **Leave to do something dangerous must be explicit and narrow.** An ordinary rewind, a repeated rewind and a refusal on another queue each passed for leave to take a queue over.
- **An idempotency key stands for exact bytes.** A batch that is packed again with other flags needs a new key.

## The bugs

Lost data:

- [The sequencer deleted its receipts](../bugs/sequencer-deletes-its-receipts.md)
- [`payments prune` deleted too much after payments were cut into other batches](../bugs/recut-payments-misled-prune.md)
- [The sequencer took zeros over an acknowledged line for a tear](../bugs/sequencer-took-zeros-for-a-tear.md)

Wrong answers:

- [The settler settled a stranger's copy of a sign-up](../bugs/settler-settled-a-copied-sign-up.md)
- [The sequencer proved an open file that was not the block](../bugs/sequencer-proved-a-stale-open-block.md)
- [The sequencer rewound another rollup's chain](../bugs/sequencer-took-over-a-chain.md)
- [The sequencer still rewound a rollup that was in step with it](../bugs/sequencer-took-over-a-chain-in-step.md)
- [A sequencer with a rewind pending took another rollup's chain over](../bugs/pending-rewind-took-over-a-chain.md)
- [A reorg of blocks that were not proven yet let the sequencer take another rollup's chain over](../bugs/reorg-of-unproven-blocks-took-over-a-chain.md)
- [The sequencer's `rewind N`, run twice, let it take another rollup's chain over](../bugs/repeated-rewind-took-over-a-chain.md)
- [After a restore, the sequencer took another rollup's chain over](../bugs/skipped-ids-took-over-a-chain.md)
- [A refusal on one queue let the sequencer take any other over](../bugs/refusal-gave-leave-for-any-queue.md)
- [A sequencer with an old folder undid a settled proof](../bugs/old-sequencer-folder-undid-a-settled-proof.md)
- [The sequencer's `rewind` missed a batch that was being saved](../bugs/rewind-missed-a-batch-being-saved.md)
- [The sequencer's `rewind` was silent about an old block's proof](../bugs/rewind-was-silent-about-a-proof.md)

Crashes and hangs:

- [The sequencer exited at every start if the id of its last receipt was pruned](../bugs/sequencer-stops-at-a-pruned-id.md)
- [After a right restore, the sequencer said at every start that ids had fallen](../bugs/sequencer-took-an-old-id-for-a-fall.md)
- [After a restore, the sequencer took its own chain for another rollup's](../bugs/sequencer-disowned-a-restored-chain.md)
- [After a restore and a cancel, the sequencer exited at every start](../bugs/sequencer-stuck-on-a-lost-cancel.md)
- [A sequencer that was given `--blobs` with a batch in flight exited at every start](../bugs/sequencer-stuck-on-gaining-blobs.md)
