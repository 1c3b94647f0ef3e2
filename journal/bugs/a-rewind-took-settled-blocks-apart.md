# The printed rewind took settled blocks apart

## How it showed
Found by an independent test of the bridge. A lost deposit came back, the old blocks were settled, and the operator then ran the printed `rewind`. The sequencer exited at every start.

## Cause
`rewind` never read the contract. Reading it would not be enough, since an old proof can be settled a moment later.

## Fix
`rewind` refuses a block that the last run saw settled, and records where each block that it takes apart starts and ends. A start that finds the contract at such an end puts those blocks back, and returns the newer ones' operations.

## Test
`blocks_that_are_settled_outlast_a_rewind` in `examples/sequencer/tests/rollup/nodes.rs`.

## Cost
`rewind` hashes the blocks that it takes apart.
