# A paused coordinator holds the workers to a ledger that has been replaced

**This is still open.**

**How it showed.** One standby was paused. The ledger's disks were lost, and it was restored with no backup. The other two coordinators went over to the
restored ledger, but no worker served them, and uploads got 503. That happened four times of four.

**Cause.** A restore with no backup gives the ledger a new id, and workers [serve only the oldest ledger](bug-separate-ledgers.md) that their coordinators name.
One that was replaced stops counting only when no coordinator that named it is still linked (`candidates`, in `crates/worker/src/ledgers.rs`).
A paused coordinator names no other ledger, and its kernel keeps its links open.

**Fix.** None yet, and none was tried. A worker cannot tell a paused coordinator from one that still gives out the old ledger's ids. So it must not simply
follow the first that goes over to another ledger, which may be a mistake.

Until then, resume or kill the paused coordinator, or restart the workers.

**Test.** `a_paused_coordinator_does_not_hold_workers_to_a_ledger_that_was_replaced`, in `crates/worker/src/ledgers.rs`, is expected to fail.
It shows the worker's choice, and starts no process.

**Found by** a tester of the ledger.
