# Deleting settled blocks stopped the sequencer

## How it showed
Found by an independent test of the bridge. A block was settled while the sequencer was down, and the operator deleted it, as the page allows.

## Cause
With no receipt for that block, a start had to pack it again.

## Fix
A start takes the proof of such a block from the cluster, and its end from the undo log.

## Test
`a_reorg_costs_nothing_before_finality_and_only_the_changed_request_after` in `examples/sequencer/tests/rollup/chain.rs`.

## Cost
None.
