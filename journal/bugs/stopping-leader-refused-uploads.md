# A leader that was being stopped refused every batch for 5 s

## How it showed

In a rolling restart, with one slow upload open, every other got 429, "too many uploads at once".

## Cause

To wait for its uploads, the coordinator took all of their room, while it still led.

## Fix

It went with the rewrite for streamed uploads. A coordinator that is stopping now counts the uploads that are near their answer,
and takes no room. It saves batches until it resigns.

## Test

`streaming::a_leader_that_stops_while_an_upload_is_open_refuses_no_other` and
`streaming::a_leader_that_stops_while_it_waits_for_a_slow_upload_refuses_no_other`, end to end.

## Cost

None.
