# The sequencer deleted its receipts

## How it showed
With `progress.json` missing, the example sequencer deleted every receipt and reset its state. The cluster had pruned its own copies.

## Cause
It took a folder with no progress for new, and deletes the receipts after its progress.

## Fix
With no progress, it refuses a folder that has receipts or a state beyond the genesis. Receipts that it goes back on are moved to
`abandoned/`, so an old `progress.json` destroys none either.

## Test
The step `receipts_outlive_the_progress` in `examples/sequencer/tests/cluster.rs`.

## Cost
`abandoned/` grows with each reorg, until you empty it.
