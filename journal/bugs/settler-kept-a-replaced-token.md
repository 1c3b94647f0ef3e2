# The settler kept a token that had been replaced

**Who found it.** A review of the settler's code.

**How it showed.** After the cluster's token and `--token-file` were replaced, the settler failed until it was restarted.

**Cause.** It read the file only at its start.

**Fix.** After any failed read of the queue, it reads that file and `--ca` again, and keeps its place in the queue. If the file is a pipe, is gone or cannot be used, it keeps the token that it has.
The first fix did so only after 401 or 403. An independent test of the clients showed that too narrow: with one coordinator down the client's error is a timeout, and after a rotation of the authorities it is one of TLS.

**Cost.** One turn fails after each change of token.

**Test.** `replaced_token` and `a_token_that_is_replaced_while_a_coordinator_hangs`, in `settler/tests/chain/stalls.rs`. The rotation takes the same path, and has no test of its own.
