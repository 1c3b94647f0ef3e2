# An invalid batch held the queue while every refused slice was checked

## How it showed

A batch of 1,024 slices that was invalid from the 256th on held its queue many times as long as a whole proof takes.

## Cause

Each refusal ordered a check, in a process of its own. Two ran at once, in the order of the refusals, so the one that decides
could wait behind hundreds.

## Fix

Of the refused slices that have no reply, the scheduler has only the lowest checked, and stops the checks of higher ones. If it
passes, the next is checked. No slice after one that is known to be invalid is checked, or given to a worker. A batch's checks also stop when
it ends, and not only once its outcome is published.

## Test

`of_many_refused_slices_only_the_lowest_is_checked`, in `scheduler/tests/checks.rs`.

## Cost

False refusals of several slices are checked one after another. Other workers try those slices meanwhile, as before.
