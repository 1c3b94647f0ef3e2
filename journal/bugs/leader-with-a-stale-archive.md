# A coordinator with a stale archive, or with none, led in silence

## Who found it
Independent tests of the archive and of the operator's tools, and a review of the design.

## How it showed
One coordinator kept its old `--archive` after a move, or its `--no-archive` after the ledger gained one. It led with every gauge at 0. A restore from the real archive then reused an id, and pruned proofs were lost with the old place.
While an archive was being added, a ready standby also refused uploads.

## Cause
An old copy looks like an archive that has gone back, which a leader fills again. The status knew only of failed calls, and not of an archive that stayed behind. The check for a missing `--archive` ran once, at the start, and took a failed read for "no archive".

## Fix
- The store remembers each `--archive` that a leader has had. A coordinator never leads with a former one that lacks more than one entry. A leader at a new place writes two entries at once, so the old copy always does.
- A stale mount has the right name, so its coordinator only leaves the seat to the others for 2.5 s. If none takes it, the mount is treated as an archive that has gone back.
- An archive that lacks a change for 6 s makes its coordinator unready, and the status names it.
- A coordinator of a replicated ledger checks at every read that it has the ledger's archive. With none it neither serves nor leads, unless it has `--serve-without-archive`. Any coordinator that lacks the archive is named.
- A standby serves while no leader has begun an archive.

Refusing to lead after having seen a lasting lag was rejected: if the archive really went back and the leader then died, no standby would ever mend it.

## Cost
One new key in the store, `archive-places`, which the release before ignores. A change of leader takes 2.5 s longer after the archive has gone back.

## Test
`a_coordinator_with_the_copy_that_a_move_left_behind_is_named_and_never_leads`, `a_coordinator_with_a_stale_mount_leaves_the_seat_to_one_with_the_whole_archive` and
`a_coordinator_with_no_archive_serves_an_archived_ledger_only_by_choice_and_is_named`, in `crates/ledger/tests/archive/outages.rs`.
