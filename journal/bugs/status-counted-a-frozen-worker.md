# During a long upload, the status counted a frozen worker for minutes

## How it showed

A worker froze 100 s into an upload. 25 s later it still counted as alive.

## Cause

Before the seal, the gap between probes doubled without end, so that a fixed number would last for any time. But an upload cannot last for
any time: `--upload-time-max` ends it.

## Fix

Each live worker gets up to 30 more probes, whenever it has been quiet for a thirtieth of that time. By default a frozen one is missed within 22 s.
A longer limit makes that longer, as it must: a frozen worker differs from an idle one only in that it does not answer, and the answers are bounded.

## Test

`a_worker_that_freezes_late_in_a_long_upload_is_soon_not_counted` and `a_worker_gets_a_bounded_number_of_probes_however_long_an_upload_is_open`,
in `scheduler/tests/status.rs`.

## Cost

Up to about 800 bytes from each worker, for an upload that is open for all of its time. That leaves less room for
[a replay](replays-pass-the-byte-budget.md).
