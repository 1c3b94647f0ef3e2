# During a long upload, batches were admitted on workers that had died

## How it showed

Three workers were needed, and one froze 100 s into an upload. 25 s later another queue's batch got 202, where with no upload open it got 503.

## Cause

While only open batches have work, the gap between probes doubles after each, so that the byte budget does not depend on how long
an upload lasts. Admission went by what those rare probes had found.

## Fix

If a batch could be admitted only by counting workers that have been quiet for longer than an idle leader allows, its seal waits while
they are probed. It goes on as soon as enough have answered, and is refused once too many are given up.

The status was [fixed later](status-counted-a-frozen-worker.md).

## Test

`workers_that_die_silently_late_in_a_long_upload_are_missed_at_its_seal`, in `simulator/tests/streaming.rs`.

## Cost

Such a seal waits for one round trip, or up to 4 s if needed workers are silent. A quiet worker sends one more answer for each batch that is admitted.
