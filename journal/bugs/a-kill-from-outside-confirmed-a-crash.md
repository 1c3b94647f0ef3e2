# A kill from outside confirmed a crash, and a valid batch failed

## Who found it

A review of the design, and an independent test of the fleet, both by reading.

## How it showed

The leader's check crashed twice around a control, and the only worker's executor was killed during its long try. The valid batch failed.

## Cause

The leader tells its machine's trouble from a crash of the circuit's code. A worker reported both as `Crashed`: a kill, a stop, a full container or a garbled answer.

## Fix

A worker reports those as `Interrupted`. That starts a check and holds the batch back, since the input may yet be the cause, but it confirms nothing.

A batch that eats memory is usually ended by the kernel or a container's limit, before the worker's own. If that never counted, such a batch would hold its queue for good.
So it counts once the witness has taken a quarter of the default limit.

A valid batch still fails if the circuit's code itself crashes on it, or passes its limits, twice on the leader around a control and on two workers. That is all
that a poisoned batch shows, so no rule could fail the one and spare the other. A second coordinator would add one more machine, and a lone coordinator has none.

## Cost

The protocol's version is 7. To a leader that speaks 6, a worker still says `Crashed`. A batch that ate memory then waited for a cancel on workers with less than that quarter to spare, until [a later fix](refused-memory-confirmed-a-crash.md).

## Test

`a_kill_from_outside_on_a_worker_does_not_bear_out_the_leaders_crashes`, in `end_to_end/checks.rs`.
`a_batch_that_eats_all_memory_fails_though_its_executors_are_killed_below_their_limit`, in `end_to_end/poison.rs`, guards the exception.
