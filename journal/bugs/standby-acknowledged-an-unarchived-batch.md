# A standby acknowledged a batch that the archive lacked

## Who found it
An independent test of the archive, and a review of the design.

## How it showed
A standby that could not reach the archive gave 202 to a repeat while the leader's entry was on its way. After old disks the batch got 404, and its id was reused.

## Cause
A reader whose probe failed showed the store's last change, though no leader had recorded that the archive was behind. A replay assumes that nobody has heard of that change. Outcomes were shown in the same way,
and the wait for a body's copies had a third rule of its own.

## Fix
One function, `Sight::clearance`, decides for all of them. Such a standby answers 503, and is not ready.

## Cost
A standby that alone cannot reach the archive serves no reads, with or without `--serve-without-archive`.

## Test
`a_standby_that_cannot_reach_the_archive_shows_no_change_that_the_archive_may_lack`, in `crates/ledger/tests/archive/outages.rs`.
