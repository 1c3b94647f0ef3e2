# Two leaders' clocks falsified a batch's times and the missed deadlines

**Who found it.** An independent test of the core.

**How it showed.** With clocks two minutes apart, a batch that took 0.5 s counted as late, and one that was late showed 0 ms.

**Cause.** A new leader subtracted the old leader's stamps from its own clock.

**Fix.** A leader leaves a reading of its clock, and of its machine's boot clock, in the ledger (`ledger/src/clock.rs`). If batches wait, and the next leader can tell that its own clock differs,
its term goes on from the old clock. On the same boot it can tell to 0.5 s. A standby that has seen a reading come can tell to about 7 s. Any leader can tell that it is behind the reading itself.

What is left cannot be told. A coordinator that saw no reading come, on another boot, finds the same ledger after an hour's outage as with a clock that is an hour ahead. It believes its clock, so that no outage is hidden.
The same holds after a restore, or after a leader of an earlier release.

**Cost.** One small write for each term, and one every 5 s if there are standbys. One more read as a term begins. If a hypervisor stops a machine's boot clock while no other leads,
that pause is left out of the waiting batches' times.

**Test.** `a_new_leaders_clock_makes_no_batch_miss_its_deadline`. Only the tests in `clock.rs` have two machines' boot clocks.
