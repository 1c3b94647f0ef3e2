# A slow archive took the status away

**Who found it:** an independent test of the answers during [an outage of the archive](../etcd-ledger/archive-outages.md).

**How it showed:** with a sound archive at 1.5 s a call, a coordinator saved and proved batches, but its status was 503, "no leader answers".

**Cause:** the status compares the ledger with the archive when it reads the progress. The middleware then compared them again, as it does for each of the leader's reads. A comparison first waits for the probe under way, so that made up to four probes in the request's 4 s.

**Fix:** the status marks its answer as compared, and the middleware then checks only the seat. An answer with no mark, such as a refusal, still gets the whole check.
At 2 s a call, or during a change, the 4 s were still too short. So every request to the leader now gets ten times a probe's present time more, for as long as the probes succeed.

A status that does not wait for the archive at all was rejected. A leader that is resumed from a snapshot, with its store, has no sign of that but the archive. And while an entry is being written, a standby may or may not have shown it.
Either way the status could give a `last_accepted` below one that a client was told, and clients name their ids by it.

**Cost:** a status takes one or two of the archive's calls, and more during a change. A standby goes by its own probes, so it still gives up after 4 s if only the leader's archive is slow.

**Test:** `a_slow_archive_does_not_take_the_status_away`.
