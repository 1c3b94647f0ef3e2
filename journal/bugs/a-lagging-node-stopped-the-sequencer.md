# A node that lagged, limited or failed stopped the sequencer

## How it showed
Found by an independent test of the bridge, and by two others. It exited while its node caught up, and advised a rewind of settled blocks. Behind a rate limit, or with the node down, it could not start, and neither could the settler.

## Cause
A request that the node lacked was taken for a changed one. A start had to read every unsettled request at once, and any error ended it.

## Fix
Both programs [read the chain in one way](../reading-the-chain.md). The sequencer keeps the block that vouches for its requests, so a start compares nothing and needs no node. A comparison keeps its place through errors.

## Test
`a_start_goes_on_through_a_node_that_limits_it` in `examples/sequencer/tests/rollup/nodes.rs`. `a_node_that_is_down_at_the_start_and_then_behind` in `settler/tests/chain/readings.rs`.

## Cost
A wrong `--contract` or `--rpc` now waits and says so, where it used to exit. A deep reorg is noticed only once the new chain is final as far as the old one was.
