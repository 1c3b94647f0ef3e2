# An old copy of the folder could not catch up past a failed batch

## How it showed
Found by an independent test of the bridge. With every lost block put back, the sequencer took its own chain for a stranger's.

## Cause
It knew its own proofs only from the undo log, which lacks the lost blocks.

## Fix
It also accepts a chain that ends where one of its unproven blocks does, and proves those blocks again.

## Test
`an_old_copy_catches_up_past_a_failed_batch` in `examples/sequencer/tests/cluster.rs`.

## Cost
The lost blocks are proven twice.
