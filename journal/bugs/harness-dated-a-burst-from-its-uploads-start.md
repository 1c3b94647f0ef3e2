# The harness took a due 429 for a broken promise

**How it showed.** In a rolling restart with open uploads, three batches were sealed within 0.3 s and filled the backlog, and a fourth got 429. Each was proven within 0.6 s of its seal.
The harness reported a violation of *restarts*.

**Cause.** It excuses a 429 only if the whole backlog came in one burst, and it dated each batch from the start of its upload. One had been open for over a second.

**Fix.** An upload in chunks is dated from its seal, which is when it enters the backlog. Our first form of this was too loose, since an upload that was still open
counted as a part of the burst. This form is theirs.

**Test.** None in CI. That run's record, of seed 9408, fails the old check and passes the new one.

**Found by** checking a cluster against [the promises](../../harness/promises.md).
