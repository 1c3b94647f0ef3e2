# A signer's token from a pipe was thrown away

## How it showed
Found by an independent test of the connectors. With `--signer-token-file` on a pipe, the signer refused every request.

## Cause
The file was read again for each request. The sequencer read its own token several times too.

## Fix
The settler reads only a regular file again, and the sequencer makes its client once.

## Test
`a_signers_token_from_a_pipe` in `settler/tests/chain/stalls.rs`.

## Cost
None.
