# A passing fault of the leader, with one faulty worker, failed a valid batch

## How it showed

By reading, and then in three ways. One run of a check wrongly found a constraint broken, beside a false refusal. Two runs crashed
in a spell of trouble that ended before the control, beside a lone worker's crashes. And a check's crashes were confirmed by one
faulty worker, while the sound one was away.

## Cause

One run was enough to call a batch invalid. The control ran after both crashes, so any spell of trouble could pass it by ending.
And one worker's word was enough to confirm a crash, however many workers the cluster had.

## Fix

A broken constraint counts only if a second process names the same one. The control runs between the two crashes, so it would take two
spells. A crash must be confirmed by two workers, unless the cluster is meant to have one and has no other. The second is asked at once, and
the first is not given that slice meanwhile. A refusal can be the second's word, since a worker that refuses a slice is not given it again.

## Test

`a_check_that_goes_wrong_once_does_not_bear_out_a_false_refusal` and `a_spell_of_crashes_on_the_leader_does_not_bear_out_those_of_a_lone_worker`,
in `end_to_end/checks.rs`. In `scheduler/tests/checks.rs`, `one_workers_crash_does_not_confirm_a_check_in_a_cluster_of_more` and
`whoever_comes_and_goes_a_batch_fails_for_its_own_crashes_and_never_for_one_workers`.

## Cost

An invalid batch is checked twice, which for a broken copy means every slice. One that hangs the circuit's code takes a second worker's
core for 16 s or more. One that crashes waits while only one worker of several is there, and the status says so.
That is [a limit](../inquiry.md#two-waits-that-must-stay): the leader
sees just what it saw in the third way above, so no time limit could end the wait without failing that valid batch too.

We looked again for evidence that could stand in for the second worker, and found none:

| Evidence | Trouble |
|---|---|
| The one worker passes a control between two crashes | the faulty worker of the third way does that already: it builds every other slice |
| More runs on the leader, or on that worker | a lasting fault repeats, and these are still the same two machines |
| A standby runs the check too | a lone coordinator has none. With three, the standby has the leader's limits, so a slow witness crashes on both |
| The absent workers have been gone for long | that says nothing of the one that is left |

Meanwhile the batch is saved, and the status names both ways out. A failure cannot be taken back, so we keep the wait.

## Limit

A batch is known to be bad only by what it does to machines. So a valid one still fails if the faults copy that exactly: the leader
gives the same false reason twice and a worker has complained, or it crashes on that slice twice, passes the control in between, and
two workers or the only one crash on it too. More runs or more workers would make that rarer, and no number would rule it out.
