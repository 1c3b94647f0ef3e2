# A paused coordinator held the workers to a ledger that had been replaced

**How it showed.** One standby was paused. The ledger's disks were lost, and it was restored with no backup. The other two coordinators went over to the
restored ledger, but no worker served them, and uploads got 503. That happened four times of four.

**Cause.** A restore with no backup gives the ledger a new id, and workers [serve only the oldest ledger](separate-ledgers.md) that their coordinators name.
One that was replaced stopped counting only when no coordinator that named it was still linked. A paused coordinator names no other ledger, and
its kernel keeps its links open.

**Fix.** A replicated ledger that more than half of a worker's coordinators name comes before any whose last restore, if it has had one, was earlier. That rests only on what
each has named last, so a worker that has just started makes the same choice.

A worker cannot tell a paused coordinator from one that still gives out the old ledger's ids. So it does not follow the first that goes over to
another ledger, which may be a mistake. At first, then, workers still waited if half of the coordinators were away, and one of those was paused. Now, once one coordinator has gone over to a restored ledger,
a worker calls the others anew every 10 s, and closes its link to any whose handshake times out. Closing the links first would have let the new ledger be served while sound coordinators were redialled.

**Test.** `workers_go_over_to_a_ledger_that_was_restored_with_no_backup_while_a_coordinator_is_paused` and
`workers_go_over_to_a_restored_ledger_while_one_coordinator_is_paused_and_another_is_down`, end to end, and
`a_paused_coordinator_does_not_hold_workers_to_a_ledger_that_was_replaced`, in `crates/worker/src/ledgers.rs`.

**Cost.** None.
