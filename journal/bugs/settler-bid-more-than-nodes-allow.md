# Higher caps made nodes refuse a large batch

## How it showed
Found by an independent test against what Tutti relies on. With twice the default caps, a batch of 360 sign-ups was refused at a base fee of 60 gwei.

## Cause
A last bid goes to half of the cap, whatever the gas limit, and nodes refuse a transaction that could cost over an ether.

## Fix
Each step's caps are lowered until it could cost at most an ether, blobs included. If the base fee is above that price, the caps stay, since only a node that allows more can then help.

## Test
`the_longest_list_stays_within_the_nodes_cap_on_fees` in `settler/tests/chain/bridge.rs`. A unit test in `settler/src/fees.rs` tries every raise.

## Cost
A full list of exits bids at most 86 gwei while the base fee is below that.
