# The coordinator on the one log

The port kept the scheduler, the uploads' memory and the HTTP API. None of these choices was timed; each has a test.

**Which answers need a fresh view.** A published outcome, a full page of them, a key that an outcome names, and an `at-least` that holds are final, so the confirmed view serves them.
All else asks `fresh()`, and takes no turn for it: waiting requests share one check, and sixteen requests stuck on a silent archive would have held up the published proofs behind them.
A leader checks once, before its handler. The old second check, after the handler, only repeated that.

**A repeat is one look-up.** The old path read the body while it asked the ledger, because a slow ledger hid the order in which uploads ended. The look-up is now local, so it simply comes first.
That removed five flags, the pause at the bound and two of the four look-ups. A miss decides nothing, since `Accept` looks again. A repeat of a waiting batch still reads the saved body.
The hint of missing bodies would have been cheaper, but a client that repeats before any leader has missed the body would get 202, and its batch would fail ten minutes later.

**Two things that were to be deleted stay.**
- An idempotency key is looked up under two hashes. Some builds kept a key's quotes, and a ledger holds only hashes, so no import can respell them. One hash would give such a repeat a second id.
- A set of keys is still vetted, once, as it opens. Stored keys with no mark are sound or not, and only that check can tell. The thread, the note on disk and the handover for unvetted keys are gone.

**A wrong guess: that the workers' majority ends stray ledgers.** The first port deleted every word from workers about ledgers. A second `init` then answered 404 for the cluster's ids, where it had said 503.
So one bit came back: a worker says whether it serves another ledger. The file `ledger-in-use` came back too, so that a restart does not forget that a worker has served an unused ledger. The header `Tutti-Ledger` covers a stray that needs no workers.

**The leader's clock.** A hint has no age, since it is saved and passed on. So a standby takes the leader's clock from its live heartbeats, and the hint serves only on the same boot.
With neither, a gap between clocks looks just like an outage. Counting the gap as no time would hide every outage that ends in a reboot, which is the usual case. So the leader believes its own clock,
marks the times as `estimated`, and counts such a miss in `tutti_deadlines_in_doubt` only.

**`admitting` under a quota.** A bucket does not tell its quota. The size of a refused body is a hint, and the leader tries a body of that size until one fits. Each trial costs an entry, so the pause grows to 30 s.

**Bad memory.** The ledger asserts its checksums, but a panic only ends its task. The watchdog now asks each second whether the ledger is intact, and the gate asks before any final refusal.
