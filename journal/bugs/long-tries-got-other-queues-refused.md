# One queue's endless witness got another queue's batches refused

**How it showed.** `harness/run.py --short --queues --streams --faults 'queue-*' 'neighbour-*'`, once, on a crowded machine. During
`neighbour-loop` three of four workers were called hung, and another queue was answered 503.

**Cause.** To confirm that a witness never ends, the leader has workers try it for 16 s or more. That is past the hard limit, so it
called them hung for doing as they were told, and admission did not count them.

**Fix.** A hung worker counts for admission until 30 s after the limit of the long tries that it was given. Planning still treats it
as hung, so other batches' work and keys move away from it.

**Test.** In `crates/scheduler/tests/checks.rs`, `long_tries_of_a_witness_that_never_ends_get_no_batch_refused` and
`workers_that_outlast_a_long_try_stop_counting_towards_admission`.

**Cost.** A worker that really hangs in that time is counted until it is over: 46 s for the first long try, and an hour for the
longest. Meanwhile the status [names it, and counts it as alive](status-admitted-with-too-few-workers.md).

**Found by** the fault harness.
