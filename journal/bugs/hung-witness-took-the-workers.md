# Two batches whose witness hung took every worker out

## How it showed

Six workers of six were out for 596 s. Under `tutti up`, nothing started them again.

## Cause

A witness was built on one of the worker's own threads, and a thread cannot be stopped.

## Fix

Witnesses are built in a child process, which the worker ends and replaces. The leader holds a suspect batch back while it checks
it. See [the design](../checks.md#a-batch-that-crashes-or-hangs-the-circuits-code).

## Test

`a_batch_that_loops_fails` and `a_batch_that_deadlocks_fails`, in `crates/tutti/tests/end_to_end/poison.rs`, require every worker
back with no restart. `a_batch_that_hangs_every_witness_keeps_the_workers_from_the_next_only_briefly`, in
`crates/simulator/tests/fleet.rs`, bounds the time.

## Cost

About 3 MiB for each proving thread, and a new message. A program that runs a worker itself must first ask
`tutti_executor::is_executor`.
