# A refused sign-up changed the default key

**Found by** an independent test of the bridge's programs, by reading.

**How it showed.** After the signer's user had refused `sign-up --key-number 1`, every command said that there was no account, until it was given `--key-number 0`.

**Cause.** The key's note is saved before the transaction is signed, and the highest note gives the default.

**Fix.** A refusal by the signer's user deletes the note that this run made. After any other failure the note stays, since the sign-up may take effect and the earlier key may have leaked.

**Test.** "keep their key number if the signer's user refuses a sign-up", in `wallet/tests/records.test.ts`.

**Cost.** None. A random secret is never deleted, so with one the default still changes.
