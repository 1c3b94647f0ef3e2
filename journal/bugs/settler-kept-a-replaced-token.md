# The settler kept a token that had been replaced

**Who found it.** A review of the settler's code.

**How it showed.** After the cluster's token and `--token-file` were replaced, the settler failed until it was restarted.

**Cause.** It read the file only at its start. That still holds for `--signer-token-file`, as its manual says.

**Fix.** When the cluster answers 401 or 403, it reads the file again, and keeps its place in the queue. If the file is a pipe, is gone or cannot be used, it keeps the token that it has.

**Cost.** One turn fails after each change of token.

**Test.** `replaced_token` in `settler/tests/chain/stalls.rs`.
