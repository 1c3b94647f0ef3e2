# The settler read its signer's token only once

## Who found it
A reading of the fix for the cluster's token.

## How it showed
After `--signer-token-file` was replaced, the signer refused every request until a restart.

## Cause
The token went into the HTTP client at the start.

## Fix
The settler reads the file for each signature.

## Cost
A new connection for each signature.

## Test
`a_signers_token_that_is_replaced` in `settler/tests/chain/stalls.rs`.
