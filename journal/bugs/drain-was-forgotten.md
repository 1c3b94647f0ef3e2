# A new leader forgot that an operator had drained a worker

**How it showed.** `tutti drain` succeeded during a proof, and the leader was then restarted. The worker stayed in service for good.

**Cause.** The drain was only in that leader's memory. A worker told each leader of a drain only if it had been sent SIGTERM itself.

**Fix.** The leader sends the order `Drain`, and again on each new link until the worker confirms it. From then on the worker's inventory tells every leader.
The command [waits for that confirmation](drain-of-a-silent-worker-succeeded.md).

**Test.** `an_operators_drain_outlasts_a_change_of_leader`, in `scheduler/tests/draining.rs`.

**Cost.** Protocol 5, which no release has had, has one more order.
