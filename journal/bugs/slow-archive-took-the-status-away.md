# A slow archive took the status away

**Who found it:** an independent test of the answers during [an outage of the archive](../archive-outages.md).

**How it showed:** with a sound archive at 1.5 s a call, a coordinator saved and proved batches, but its status was 503, "no leader answers".

**Cause:** the status compares the ledger with the archive when it reads the progress. The middleware then compared them again, as it does for each of the leader's reads. A comparison first waits for the probe under way, so that made up to four probes in the request's 4 s.

**Fix:** the status marks its answer as compared, and the middleware then checks only the seat. An answer with no mark, such as a refusal, still gets the whole check.
A ledger that was restored from a backup reads the progress once more, for its list of queues, and so [still compares twice](../../docs/known-issues.md).

**Cost:** none.

**Test:** `a_slow_archive_does_not_take_the_status_away`.
