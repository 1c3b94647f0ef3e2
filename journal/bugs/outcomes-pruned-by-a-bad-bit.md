# One bad bit in the leader deleted outcomes that had to be kept

## How it showed

A bit flipped in the scheduler's copy of a queue's `keep_outcomes`. At the next outcome the leader pruned older ones, on
every member, and they answered 410.

## Cause

The scheduler worked out what may go from memory that has no checksum, and the ledger deleted on its word. A change of
another setting also wrote that copy back to the ledger.

## Fix

The ledger prunes no further than the queue's checksummed record and tips allow. For a queue with no setting it has a
checksummed copy of `--keep-outcomes`. A change of settings starts from the ledger's record.

## Test

`outcomes_that_the_queue_keeps_do_not_go_on_the_leaders_word` and
`a_queue_with_no_setting_keeps_as_many_outcomes_as_the_coordinator_was_told`, in `crates/ledger/tests/pruning.rs`.

## Cost

One more read of the ledger for each change of settings.
