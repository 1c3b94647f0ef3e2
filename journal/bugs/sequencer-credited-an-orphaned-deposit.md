# The sequencer credited an orphaned deposit

## How it showed
Found by an independent test of the bridge. Behind a URL with one stalled node, it credited a deposit that the chain never had.

## Cause
It counted requests in the finalized block, and read them in the latest.

## Fix
It reads both in one [firm block](../reading-the-chain.md), by its hash.

## Test
`a_node_that_is_behind_or_on_an_orphan_only_delays_it` in `examples/sequencer/tests/rollup/nodes.rs`.

## Cost
None.
