# One failed stat made the sequencer replace a block

## How it showed
Found by an independent test of earlier leads. A start opened a second block under a closed one's number. A repeated `rewind` emptied `returned.json`.

## Cause
`Path::exists` is false after any error.

## Fix
Only "not found" means absent. A failed look is tried once more, and then stops the command. No block is opened or closed over a closed one.

## Test
`a_file_that_cannot_be_looked_at_is_not_absent` in `examples/sequencer/tests/rollup/damage.rs`.

## Cost
None.
