# The status hid a standby's fault of the archive, and the gauge kept one that was over

## Who found it
An independent check of clients' records.

## How it showed
A read of a damaged file got 503 on a standby, and the status named no problem. A leader that was replaced during an outage kept `tutti_archive_behind` at 1 for good. A lone coordinator did so until its next batch.

## Cause
A coordinator passed its fault on only if it had lost the ledger too. Only a later write of the same process cleared a failed write. A failed delete was only logged.

## Fix
Every coordinator's record has its problems, and the status lists them all by name. A coordinator with a failed write tries a small one every few seconds, and clears the fault when that succeeds. A failed delete of a body is a problem too.

## Cost
The record has a new field at its end, which the release before ignores. An archive with room for a small write but not for a body is named only for a few seconds after each refused upload.

## Test
`a_leader_that_alone_cannot_use_the_archive_gives_way_and_its_fault_ends_with_the_outage` and `a_lone_coordinator_stops_naming_a_full_archive_without_waiting_for_a_batch`, in `crates/ledger/tests/archive/outages.rs`.
`the_status_names_a_fault_that_only_a_standby_has_met`, in `crates/tutti/tests/end_to_end/archive_outages.rs`.
