# The settler confirmed a batch in its first block

## How it showed
Found by an independent test of the connectors. After the governor had set the last id back, `--until` exited at once.

## Cause
The confirmed id was the lesser of the deep block's and the head's, as if ids only rose.

## Fix
The deep block's state is read too, and an id that does not fit confirms nothing.

## Test
`nothing_is_confirmed_early_after_the_last_id_is_set_back` in `settler/tests/chain/bridge.rs`.

## Cost
Two more reads for each block.
