# A crashing batch held its queue beside a worker that had been mended

## Who found it

A review of [an earlier fix](refused-memory-confirmed-a-crash.md).

## How it showed

One of two workers had crashed on three valid batches, and had been mended with no restart. A batch that crashed everywhere then never got its second worker's word.

## Cause

Such a worker's crashes confirm nothing, and only a proven batch ended that.

## Fix

The leader keeps the input of one valid slice that the worker crashed on. When the worker crashes on a slice whose check has crashed too, it is sent that input as a control. If it builds it, its later crashes count.
The control is an ordinary assignment, so workers of the release before take it too. A time limit on the record was rejected: a worker that was still broken would then confirm.

## Cost

One slice's input stays in the leader's memory for each such worker. A worker that has dropped that slice's key cannot run its control, and needs a restart or a valid batch.

## Test

`a_crashing_batch_fails_beside_a_worker_that_was_mended` and `a_worker_that_crashes_on_every_batch_confirms_no_crash`, in `scheduler/tests/crashers.rs`.
