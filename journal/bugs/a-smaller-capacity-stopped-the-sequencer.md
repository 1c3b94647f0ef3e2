# A smaller capacity stopped the sequencer

## How it showed
Found by an independent test of the bridge. After a restart with a smaller `--capacity`, a block that was already larger ended every start.

## Cause
The packer had the mempool's limit.

## Fix
The capacity limits only new blocks.

## Test
`a_smaller_capacity_limits_only_new_blocks` in `examples/sequencer/tests/rollup/damage.rs`.

## Cost
None.
