# A leader whose log blocked kept its seat, and said that it was healthy

## How it showed

Whatever read the leader's stderr stopped reading. No batch was proven for a minute, no standby took over, and `/readyz` said ok.

## Cause

Lines were written by the thread that logged them, often under the scheduler's lock. The heartbeat needs neither, so it went on.

## Fix

A node's lines are written by a thread of their own (`log_queue.rs`). Whoever logs still waits for the write, so that a killed node
loses no line, but the waits may take only a fiftieth of the time. Then lines are queued, up to 4 MiB, and then dropped and counted.

At first the queued lines were lost when a node restarted itself, aborted, or panicked on its main thread, and those are the lines
that say why. Each of these now waits for them first, as an exit does, for up to 5 s.

Anything else that stops the scheduler is met by a watchdog, on its own thread (`watchdog.rs`). After 5 s `/readyz` fails, and
after 20 s the process restarts, which ends its heartbeat. Only stopping the heartbeat would not help a lone coordinator.

## Test

`blocked_log::a_coordinator_and_a_worker_whose_logs_are_blocked_prove_a_batch`, end to end. In the crates:
`a_log_that_nobody_reads_holds_nobody_up_and_each_line_is_written_or_counted`,
`the_log_is_flushed_before_a_restart_and_before_an_abort` and
`only_a_leader_whose_scheduler_stands_still_is_restarted`.

## Cost

One more thread in each node, and two in a coordinator. A node that is killed while its log is slow or very busy loses the queued lines.
While its log is blocked, a node takes 5 s longer to end or to restart.
