# The settler's gas limit was too low for exits after Glamsterdam

## How it showed
Found by an independent test against what Tutti relies on. At that fork's prices, a batch of 160 exits was never sent, so the rollup would have frozen.

## Cause
Each pair of the bridge list added 10,000 gas, and the fork charges that much for changing one slot. Nothing kept the sum below 2^24 either.

## Fix
A withdrawal or an exit adds 18,000, and the sum ends at 2^24. On revm an exit takes 8,915 gas with Osaka's prices, and 16,129 with Glamsterdam's. An estimate from the node was not chosen, since only the first waiting transaction can be estimated.

## Test
`the_settlers_gas_limit_covers_the_worst_settlements_before_and_after_glamsterdam` in `crates/solidity/tests/rollup/gas.rs`, which compiles the settler's own formula.

## Cost
A full list of exits asks for 10.7 million gas, so the operator must hold more ether.
