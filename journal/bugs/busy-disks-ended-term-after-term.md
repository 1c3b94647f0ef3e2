# Busy disks ended term after term

**Who found it.** [A run of the fault harness](../promise-checks.md), and a review of the design.

**How it showed.** With the members' syncs stalled for 8 s, four times, the ledger went through four elections. Each new leader reads every waiting body again, from the same disks.

**Cause.** A heartbeat, a change or its read-back ended the term after 5 s of silence. That limit is meant for a leader that is cut off. When every member is slow, no standby does better.

**Fix.** Those calls get 30 s for as long as most of the guards answer (`ledger/src/patience.rs`). Each checks the seat, so a standby can still take over meanwhile. One longer deadline for all was rejected, since the clients of a leader that is cut off would wait as long.

**Cost.** If the guards answer and etcd does not, an upload that is being saved waits up to 25 s longer. A stall of over 30 s still ends the term.

**Test.** `a_term_outlasts_busy_disks_but_not_a_cut`.
