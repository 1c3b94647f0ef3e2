# Small keys let strangers freeze a rollup

## How it showed
Found by a review of the bridge. Requests are cheap in bulk, and batches with few slots cannot serve them in seven days.

## Cause
Only the manual asked for 512 slots.

## Fix
The sequencer begins no rollup on real keys with fewer. One that has begun still starts, since a refusal would freeze it.

## Test
`a_new_rollup_needs_keys_that_can_keep_up_with_requests` in `examples/sequencer/tests/rollup/routes.rs`.

## Cost
A trial with small keys needs test keys.
