# The sequencer ignored the state's lock

## How it showed
Found by an independent test of the bridge. `tutti rollup check` made it exit, and a copy under the lock was damaged.

## Cause
It wrote the state and its undo log without `state.lock`.

## Fix
It holds the lock for each of those writes.

## Test
`it_waits_for_whoever_holds_the_state` in `examples/sequencer/tests/rollup/damage.rs`.

## Cost
A seal waits for a check or a backup.
