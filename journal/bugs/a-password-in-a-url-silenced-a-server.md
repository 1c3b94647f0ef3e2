# A password in its URL made a server seem silent

**Found by** an independent test of the programs that Tutti relies on.

**How it showed.** With a user and a password in `--beacon` or `--sequencer`, the wallet sent nothing, and said that the server did not answer.

**Cause.** `fetch` refuses such a URL, and the wallet dropped the error.

**Fix.** The two go into an `Authorization` header, and a failure to connect is named by its code.

**Test.** "gives a server the password in its URL, and says why one does not answer", in `wallet/tests/records.test.ts`.

**Cost.** None.
