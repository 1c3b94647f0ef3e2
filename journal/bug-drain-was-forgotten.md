# A new leader forgot that an operator had drained a worker

**How it showed.** `tutti drain` succeeded during a proof, and the leader was then restarted. The worker stayed in service for good.

**Cause.** The drain was only in that leader's memory. A worker told each leader of a drain only if it had been sent SIGTERM itself.

**Fix.** The leader sends the order `Drain`, and again on each new link until the worker confirms it. From then on the worker's inventory tells every leader.
The command waits for that confirmation, for up to 2 s. After that it succeeds anyway, since a stuck worker must be drainable too. Only if such a worker
hears nothing more from that leader must it be drained again.

**Test.** `an_operators_drain_outlasts_a_change_of_leader`, in `scheduler/tests/draining.rs`.

**Still open.** A tester of this fix cut a worker off, drained it, and restarted the leader. The command succeeded, and the worker stayed in service:
`the_drain_of_a_worker_that_is_cut_off_outlasts_a_change_of_leader`. The cure is to keep drains in the ledger. A 503 in place of the success would
have the client ask again, and get 404 for a slow worker that has left meanwhile.

**Cost.** Protocol 5, which no release has had, has one more order.

**Found by** a tester of the operator's tools.
