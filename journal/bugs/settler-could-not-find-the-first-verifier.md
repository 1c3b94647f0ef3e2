# A restarted settler could not find the first verifier

## How it showed
Found by an independent test of the bridge. After a change of keys and a restart, a batch under the first keys was never settled.

## Cause
A constructor allows its verifier with no event, and deployed contracts cannot change.

## Fix
The settler works out the addresses of the 16 contracts that the governor deployed before this one, and asks which are allowed. A verifier that somebody else deployed still needs `--verifier`.

## Test
`back_to_the_first_keys_after_a_restart` in `settler/tests/chain/stalls.rs`.

## Cost
Up to 17 reads, once, at a change of keys.
