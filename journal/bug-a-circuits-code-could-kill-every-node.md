# A batch could kill every worker, and can still kill each coordinator

## How it showed

By reading. Deaths were bounded for each slice, so a batch that crashed the circuit's code on every slice could kill every worker.
One that aborts or loops in `Circuit::split` takes each coordinator in turn, as its client tries again. Both need a bug in a circuit.

## Cause

The circuit's code ran in the daemons' own processes.

## Fix

Workers now build witnesses [in executors](checks.md#a-batch-that-crashes-or-hangs-the-circuits-code), so no input kills one.

**The split is not fixed.** It still runs in the coordinator, which catches a panic but not an abort, a loop or a flood of memory. The batch is not
saved by then, so nothing is lost, and the trouble ends when the client stops. The cure is an executor for each open upload, with a pool
of idle ones, since opening a circuit can take far longer than splitting a batch.

## Test

`a_batch_that_aborts_on_every_slice_waits_for_a_control_and_fails`, in `end_to_end/poison.rs`. Beside it,
`a_batch_that_aborts_in_its_split_takes_no_coordinator_with_it` is expected to fail.

## Cost

None.
