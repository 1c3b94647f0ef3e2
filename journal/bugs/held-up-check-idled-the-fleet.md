# An invalid batch whose check was held up idled the fleet

## Who found it

An independent test of the fleet.

## How it showed

The leader's checks were killed. A background queue's valid batch then had no outcome for 40 s, while every worker was idle.

## Cause

Every holder had refused a slice, and was barred from it, but the batch did not count as blocked. No worker had work left in its round, so the leader told them all that its challenge was about to come,
and they started nothing less urgent. Holders that had used up their tries did the same, and so did a reply that every holder had sent and none could confirm.

## Fix

A batch is blocked if any reply that it needs can be asked of no holder, for whichever of those reasons. It then goes last, and no gap is kept for it.

## Cost

An invalid batch that every holder has refused gets only idle workers for its earlier slices, until its check ends.

## Test

`a_batch_that_waits_for_its_check_keeps_no_worker_from_the_next`, in `scheduler/tests/checks.rs`.
