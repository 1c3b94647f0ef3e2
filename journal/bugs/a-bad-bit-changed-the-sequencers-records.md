# One bad bit dropped a payment, or credited an unsigned amount

## How it showed
Found by an independent test of the bridge, and by an independent test of earlier leads. A bit in an open block's last newline, or in `progress.json`, lost acknowledged payments. One in `returned.json` raised an amount.

## Cause
No file had a checksum, and any line with no newline counted as torn.

## Fix
Each line has a CRC-32C. A torn line must be the start of a list, or have zeros. In older files the signatures are checked, and the progress is compared with the receipts.

## Test
`a_flipped_bit_anywhere_stops_it_or_loses_nothing` and `a_folder_with_no_checksums_opens_whole_and_is_checked_by_other_means` in `examples/sequencer/tests/rollup/damage.rs`.

## Cost
The mempool's blocks have fields that `tutti rollup pack` and an earlier sequencer refuse. Zeros that later overwrite the last line of an open block still look like a tear.
