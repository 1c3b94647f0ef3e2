# An interrupted payment was made twice

**Found by** an independent test of the bridge.

**How it showed.** `pay` or `withdraw` was stopped while it synced its count of nonces. It had printed nothing, and its count agreed with the sequencer's, so the user's repeat paid again.

**Cause.** The count was saved before the result was printed.

**Fix.** The count is saved only once standard output has taken the result. Until then a repeat meets the disagreement of the counts, whose message says to count the payment as made.

**Test.** "count an operation only once its result is out", in `wallet/tests/records.test.ts`.

**Cost.** After a kill just behind the result, the next payment needs `--nonce` once.
