# A forced switch to keys that were too large ended every worker

## How it showed

After `tutti keys switch --force` to keys whose slices did not fit in the workers' memory, all of them ended. Switching back did
not work.

## Cause

A worker executed its program again to take up new keys, and a slice that did not fit in its memory was then a fatal error.

## Fix

A worker [opens each set in the running process](../changing-keys.md#one-worker-many-sets). It reports a set that does not fit, and
goes on with the others. The status says how much `--memory` is needed.

## Test

`a_forced_switch_to_keys_that_are_too_large_ends_no_worker_and_can_be_undone`, in
`crates/tutti/tests/end_to_end/changing_keys.rs`.

## Cost

The workers' protocol.
