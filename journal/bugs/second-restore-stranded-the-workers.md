# After a second restore from nothing, workers waited for the lost ledger

**Who found it.** An independent test of [the fix for stray ledgers](stray-ledger-took-the-running-fleet.md).

**How it showed.** The members, the archive and one coordinator of two were lost, while a worker ran on. The ledger was restored with `--last-id` alone, started, and restored again with a higher id.
Every batch then got 503, until the worker was restarted.

**Cause.** A restore from nothing makes a newer ledger, which ranks behind the lost one. The dead coordinator's ledger stops counting once another coordinator has left it for a restore.
But a worker remembered only each coordinator's last move, so the second restore brought the lost ledger back into the ranking.

**Fix.** A worker also remembers each earlier ledger that a coordinator has left, for as long as another coordinator names it. So the list is no longer than the list of coordinators.
Dropping every dead ledger beside any later restore would be shorter. But a trial could then take the workers from an address at which the live ledger was never kept.

**Cost.** None.

**Test.** `a_lost_ledger_stays_replaced_through_further_restores`, in `worker/src/ledgers.rs`. A case on real processes failed without the fix and held with it, but is not kept: on a busy machine it often met the fault below.

## A 404 just after a restore from nothing

In 2 runs of 4 on starved cores, the first upload after the first restore got 404, "there is no queue `default`", from a coordinator that had just started.

**Cause.** Only the first leader adds that queue. A coordinator waited five seconds for that, and then answered from the ledger as it was. A new ledger with a slow first election had the same fault.

**Fix.** A coordinator that does not lead, and knows of no queue, answers 503 in place of its own 404 for `default`. A leader's 404 stands, since a leader has added the queue if it ever will.

**Cost.** If a restore has left no queue for a leader to add, a standby answers 503 for `default` until the operator adds one. A coordinator that runs across such a restore learns that the queues are gone only at its next reading of them.

**Test.** The case `a_ledger_that_has_had_no_leader_does_not_deny_the_queue_default`.
