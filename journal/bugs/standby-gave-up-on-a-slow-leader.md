# A standby said that no leader answered, while the leader waited for its archive

**Who found it.** An independent test of a slow archive.

**How it showed.** Only the leader's calls to the archive took 1.5 s. Batches were saved, and a standby's status was 503, "no leader answers".

**Cause.** A standby gave the leader 4 s, and more in proportion to its own delay to the archive. That says nothing of the leader's delay.

**Fix.** The leader limits its own wait. So a standby waits for a request that is with the leader, for as long as its dials to the leader succeed and the epoch stays.
Every route that only the leader answers shares this code.

**What failed.** The first fix also required that the standby hears from the ledger. Its test then failed once on a crowded machine, and its logs were not kept.
A pause of 3 s, of the members or of the standby, gave the same answer to every request that the leader had held for 4 s. That condition is gone, since the leader's own limit covers a silent ledger.
A standby that cannot learn within 4 s who leads, or whose dial takes 3 s, still gives that answer. So a starved machine can still fail the first test below.

**Cost.** A leader that takes connections and keeps its seat, but answers nothing, holds a standby's request for 28 s, not 4 s.

**Test.** `a_standby_gives_the_status_though_the_leaders_archive_is_slow`, `a_standby_waits_for_its_leader_while_the_members_stall`.
