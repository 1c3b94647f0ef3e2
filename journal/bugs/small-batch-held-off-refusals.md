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

That alone broke the promise that a fleet which follows `workers.wanted` refuses nothing. But the fleet in the test had never had the wanted workers, even for small batches.
So the condition is waived for five minutes from when the fleet last had them all, while 60% of those are alive. Until then, a fleet whose autoscaler is slow looks just like one that has none.

## Cost

A fleet that had the wanted workers, and does not grow, can fill its backlog before it refuses anything. `--backlog-max` bounds that, with 429.

A new leader at first refused the batches that would be late, since it did not know whether the fleet had followed the number. The leader's heartbeats now say when the fleet last did.
That time is up to a minute old, so a change of leader can shorten the five minutes, and never begins them again.

## Test

`a_fleet_that_was_short_already_refuses_the_batches_that_would_be_late` and the two tests of `a_fleet_that_followed_the_number…`, in `scheduler/tests/admission/scaling.rs`.
`a_new_leader_lets_a_growing_fleet_admit_late_batches` is beside them.
