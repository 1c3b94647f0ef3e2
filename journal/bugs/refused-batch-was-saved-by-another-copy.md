# A batch that `submit` called refused was saved by another copy

## Who found it

An independent test of the clients.

## How it showed

With three coordinators, `submit --id 3` ended with 409, since there was no batch 2. Batch 2 was sent next, and batch 3 was then saved behind it.

## Cause

A batch that is early waits 5 s, so the client hedges, and each copy waits its own 5 s. The client took the first copy's refusal for that of all.
It did the same with a `rewind-from` that did not match. Other rejections already said whether another copy may have acted.

## Fix

After either refusal, the client sends no more copies, and waits up to 10 s for those in flight. If one is saved, that is the answer. If any copy
got no answer, the error is `InDoubt`, and `submit` says that the batch may be saved.

Dropping an upload whose client has hung up would not be enough: a paused standby can pass its copy on at any time.

## Cost

Such a refusal comes about 1.5 s later with three coordinators, and 10 s later if one is paused. A program may get `InDoubt` where it got `IdIsAhead` or `ChainEndsElsewhere`.

## Test

`a_gap_is_not_final_while_another_copy_of_the_batch_waits` and `a_gap_leaves_a_batch_in_doubt_if_a_copy_got_no_answer`, in `client/tests/retries.rs`.
