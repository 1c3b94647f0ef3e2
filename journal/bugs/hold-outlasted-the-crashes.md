# A valid batch was held back for up to an hour after its workers were mended

## How it showed

By reading. The workers crashed for a minute on a slice that had passed its check. A minute and a half after they were mended, the slice had
still not been given to any of them.

## Cause

A suspect slice is tried now and then, with a limit that grows sixteenfold, up to an hour. The next try waited for the whole limit of
the last, even if that had crashed at once, or its worker had left.

## Fix

Once no worker has the slice, the next try is due after 30 s, and twice as long each time. So the wait is at most about as long as the trouble was.

## Test

`a_valid_batch_that_has_crashed_on_every_worker_is_held_back_for_no_longer_than_that_lasted`, in `scheduler/tests/checks.rs`.

## Cost

A few more tries in the first hour.
