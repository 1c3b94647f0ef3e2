# A standby said that no leader answered, while the leader waited for its archive

**Who found it.** An independent test of a slow archive.

**How it showed.** Only the leader's calls to the archive took 1.5 s. Batches were saved, and a standby's status was 503, "no leader answers".

**Cause.** A standby gave the leader 4 s, and more in proportion to its own delay to the archive. That says nothing of the leader's delay.

**Fix.** The leader limits its own wait. So a standby waits for a request that is with the leader, for as long as its dials to the leader succeed and the epoch stays.
Every route that only the leader answers shares this code.

**What failed.** The first fix also required that the standby hears from the ledger. Its test then failed once on a crowded machine, and its logs were not kept.
A pause of 3 s, of the members or of the standby, gave the same answer to every request that the leader had held for 4 s. That condition is gone, since the leader's own limit covers a silent ledger.
A standby that cannot learn within 4 s who leads, or whose leader takes 3 s over a dial, still gives that answer.

**A stalled standby.** Pausing all the coordinators for 3.2 s, again and again, failed the first test below in one run of eight. Its status was 200, with the problem
"passes no batch on to the leader: no leader answers", which is right after such a silence. The test took that for a refusal, by its words alone.
It now fails at the first refusal, as before, and at that problem once a second round shows it. Twelve runs with those pauses then held.

A dial that a pause of the standby had cut in two also counted as failed, and that ends every request which the leader has held for 4 s. This was found by reading, and no run showed it.
A dial's time is now counted in polls.

**Cost.** A leader that takes connections and keeps its seat, but answers nothing, holds a standby's request for 28 s, not 4 s.

**Test.** `a_standby_gives_the_status_though_the_leaders_archive_is_slow`, `a_standby_waits_for_its_leader_while_its_own_archive_stalls`,
`a_dial_fails_if_the_leader_is_slow_and_not_if_this_process_is_paused`.
