# The settler paid for reverts behind a sound batch

## How it showed
Found by an independent test of the bridge. After a deep reorg had changed a request, the transactions behind the first reverted.

## Cause
Only the first transaction can be rehearsed.

## Fix
A later step is sent only if the contract is seen to have its requests. Otherwise it waits until it is the first.

## Test
`nothing_is_paid_for_a_changed_request_behind_a_sound_batch` in `settler/tests/chain/bridge.rs`.

## Cost
One or two reads for each request of a later step. If those take over 4 s, the step waits for a block.
