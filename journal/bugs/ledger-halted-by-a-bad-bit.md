# One bad bit in a standby's memory halted a sound ledger

## How it showed

A bit flipped in an idle standby's high-water mark. Within a second every coordinator said "the ledger has gone back",
for all queues. No restart lifted that, only a restore.

## Cause

The mark had a checksum in its file, but none in memory, where it lies for as long as the coordinator runs.

## Fix

The copy in memory has a checksum too. If it is damaged, the coordinator logs that and reads the file, so it still
notices a ledger that has really gone back. The copy that is held during a read is checked again after it.

## Test

`a_bad_bit_in_the_mark_halts_no_sound_ledger_and_hides_no_rollback`, in `crates/ledger/src/high_water.rs`, and
`a_bad_bit_in_a_standbys_mark_does_not_halt_the_ledger`, end to end.

## Cost

A few hashes of a small value for each read.
