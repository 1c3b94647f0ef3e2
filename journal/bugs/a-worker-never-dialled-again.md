# A worker that was refused one thread never dialled again

## How it showed

A worker's machine was out of processes for two seconds while a coordinator restarted. The worker lived on, and never connected again.

## Cause

Looking up a name takes a thread, and Tokio panics if it cannot have one. That ended the task that dials, whose handle had been
dropped. The tasks that open and fetch keys, and those of a coordinator, could end unnoticed in the same way.

## Fix

A task that dials, opens keys, fetches keys or watches the ledger is started again after a panic (`net/src/vital.rs`). A leader steps
aside if a task that owes its scheduler an answer panics. A panic in the thread that serves workers' links ends the coordinator.

## Test

`a_task_that_panics_is_started_again`, in `net/src/vital.rs`.

## Cost

None.
