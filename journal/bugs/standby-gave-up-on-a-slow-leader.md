# A standby said that no leader answered, while the leader waited for its archive

**Who found it.** An independent test of a slow archive.

**How it showed.** Only the leader's calls to the archive took 1.5 s. Batches were saved, and a standby's status was 503, "no leader answers".

**Cause.** A standby gave the leader 4 s, and more in proportion to its own delay to the archive. That says nothing of the leader's delay.

**Fix.** The leader limits its own wait. So a standby waits for a request that is with the leader, for as long as its dials to the leader succeed, it hears from the ledger, and the epoch stays.
Every route that only the leader answers shares this code.

**Cost.** A leader that takes connections and keeps its seat, but answers nothing, holds a standby's request for 28 s, not 4 s.

**Test.** `a_standby_gives_the_status_though_the_leaders_archive_is_slow`.
