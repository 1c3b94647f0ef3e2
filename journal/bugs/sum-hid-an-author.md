# A sound worker was quarantined for a slice that it shared with a wrong sum

## How it showed

Two of 40,500 new seeds in the simulator quarantined a worker that had never lied, such as `80018085 --mayhem --groups`.

## Cause

A dispute dropped the batch's sums before it listed a slice's authors. So a worker whose part had come only in sums was left out, and its sound partner seemed to have written the slice alone.

## Fix

The authors are listed first.

## Test

`the_sender_of_a_sum_is_among_the_authors_of_a_disputed_slice`, and `a_sound_worker_is_not_blamed_for_a_slice_that_it_shared_with_a_wrong_sum` in the simulator.
