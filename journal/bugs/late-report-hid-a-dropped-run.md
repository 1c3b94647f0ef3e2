# After a crash, a late report hid a run that the worker had dropped, and the batch never ended

**How it showed.** `tutti-simulator replay 7207880 --rollups` broke P1. The only worker was idle, and the status called it hung. Its batch waited for good, and new ones were refused.

**Cause.** When a witness crashes, the worker drops every run of that batch whose witness it has not built, and reports only the one that crashed. The leader works out the others from the reports that it has had. But a report names a batch and a slice, and not which run of them. Here the worker had built slice 5, dropped it, and been given it afresh, and it then repeated its old report. So the leader took the new run for built, and went on waiting for it after the crash. It never sent the input again, and the worker ignores an order for a run that it does not have.

**Fix.** After a crash the leader no longer relies on its own account. It sends that worker the inputs of its other runs of the batch again: at once if a run is wanted, and otherwise with its next order (`resend_inputs`). A worker that still has a run keeps its work.

**Test.** `a_late_report_of_a_witness_does_not_hide_a_run_that_a_crash_dropped`, in `scheduler/tests/checks.rs`, and the seed in `simulator/tests/chaos.rs`.

**Cost.** Each crash sends again the inputs of the slices that its worker has built in that batch. A reply that was on its way may be sent twice.

**Found by** the simulator.
