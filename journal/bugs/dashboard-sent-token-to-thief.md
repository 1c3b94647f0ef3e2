# The dashboard sent a new token to an old thief's address

## How it showed

A thief with a coordinator's credentials checked in once, with a URL of its own. After a whole rotation and a new admin token,
the next outage made the dashboard send that token there.

## Cause

A coordinator's record is kept for a day after its own date, and outlives the credentials that wrote it. The dashboard tried every
URL in the status, and kept them when it was given another token.

## Fix

The status gives a coordinator's URL only if the leader has seen its record change in the last 6 s, which takes credentials that are
still valid. The record's own date does not count. A page that is given a new token forgets the URLs, and goes back to its own coordinator.

## Test

`dashboard::the_status_gives_no_url_from_a_record_that_nobody_keeps_writing`, end to end.

## Cost

`url` is empty for a coordinator that is down, so the page does not move to one that came back after its last status.
