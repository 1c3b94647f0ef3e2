# Workers that started early kept four times their share of the keys

## How it showed

Of 64 workers that were started eight at a time, the first held four times their share for good. That can be more than the
documented disk.

## Cause

While workers are missing, the others take their copies. The leader only ever added keys, and dropped one only to make room at the cap.

## Fix

Between batches, a worker with more than a quarter over its share drops the keys that have most copies. It drops only a key that
eight other live workers hold, on as many hosts as before, and never a home slice's or one that it is using.
A holder counts only if it can use the key for every circuit that this worker can. At first any did, so where two circuits shared
their keys and few workers knew the second, its last usable copies were dropped.

## Test

`workers_give_up_the_keys_that_have_copies_to_spare` and
`a_worker_keeps_the_keys_that_their_other_holders_cannot_use_for_some_queue`, in `scheduler/tests/keys.rs`.

## Cost

A fleet that shrinks again fetches the dropped keys again. While workers are missing, the others still take up to four times their share.
