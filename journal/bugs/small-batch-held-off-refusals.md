# After one small batch, a fleet that was far too small refused nothing

## Who found it

An independent test of the fleet.

## How it showed

One worker of sixteen was alive. After a small batch, 29 full ones were saved with no 503, until 16 waited, the oldest for 32 s against a deadline of 2 s.

## Cause

To give an autoscaler time, admission went by the lowest mean size of the last five minutes, whatever the backlog. Each change of leader began those minutes again.

## Fix

That allowance now has the same condition as the one for a lost zone: the workers must be able to prove the new batch in time. If they cannot, the queue is judged by the largest batch that is being proven.
The first large batch is still admitted, and calls the fleet back. Small ones are judged by their own size, as before.

## Cost

A fleet that is growing for the morning refuses the batches that would miss their deadline. Their clients must send them again. A longer deadline lets more wait.

## Test

`a_fleet_that_has_yet_to_grow_refuses_the_batches_that_would_be_late`, in `scheduler/tests/admission/scaling.rs`.
