# A dead process kept a worker's name from the live one

**How it showed.** `tutti-simulator replay 61000569` found a worker that still held a finished batch half a minute later.

**Cause.** The worker restarted three times in 30 ms, and one of those processes lost power with its link open. That one's inventory was held up, reached the leader
after the live process's, and took the name. The live process dialled again and, [having lost the name once](twin-workers-fought-for-a-link.md), was a twin. It got no orders,
so it did no work and kept its memory, until the dead link was closed after a minute.

**Fix.** A worker keeps its name from a twin only while it answers probes. And a twin is told to drop every batch, since it hears of no batch's end: two live
processes with one name had the same leak.

**Tests.** `a_dead_process_does_not_keep_its_successor_from_work` in `crates/simulator/tests/chaos.rs`, and
`a_process_that_does_not_answer_keeps_its_name_from_a_live_one_only_for_seconds` in `crates/scheduler/tests/churn.rs`.

**A case that the fix left.** The simulator's seed 321033199 found it. The dead process had asked to drain, so the leader dismissed it, and its link stayed open. A dismissed worker gets no probes,
so it never counted as down, and kept the name for ever. A link whose inventory never comes was in the same state. Silence alone now frees the name of such a worker, if a twin is waiting. That costs nothing.
The tests are `a_worker_that_keeps_restarting_is_not_taken_for_its_own_namesake`, in the simulator, and `a_dismissed_process_whose_link_stays_open_keeps_its_name_from_a_live_one_only_for_seconds`, in the scheduler.
