# An old leader stopped balancing, and a doubting one overloaded a worker

## How it showed

After 1,500 batches of a circuit with no fifth powers, one slow worker made a batch take 13 times as long. And when most workers
were in doubt, one was given every slice whose key it held: 25 s in place of 1.5.

## Cause

The learned costs were scaled to keep their sum fixed, and that sum included tasks that the circuit never runs. Those took up all the
drift, so the unit of time grew with each batch. A slice that was to be redone went to the holder with the fewest doubts about
any slice, whatever its load.

## Fix

Only the tasks that some slice runs are summed and scaled. A slice goes to the holder with the fewest doubts about that slice. Doubts about
other slices count only beyond the fleet's median, so a few liars are still avoided, and otherwise the load decides.

## Test

`a_task_that_is_never_run_does_not_make_the_others_drift`, in `scheduler/src/costs.rs`, and
`with_most_workers_in_doubt_the_slices_are_still_spread_over_all`, in `scheduler/tests/disputes.rs`.

## Cost

None.
