# A leader used an archive before testing its conditional writes

## Who found it
A review of the design.

## How it showed
On a store that lets every conditional write win, a replicated ledger wrote entries and acknowledged batches as archived.

## Cause
The test can take seconds, so it was left to the audit, after the replay. An audit that failed earlier never reached it. A lone coordinator wrote its first state before the test too.

## Fix
A coordinator passes the test before it bids for the seat. Standbys make it in the background, so a change of leader does not wait. With `--serve-without-archive`, the archive counts as behind until it has passed.

## Cost
A cluster's first leader waits for the test. A refused delete no longer fails the test, since it would now stop the cluster. The status names that fault instead.

## Test
`no_entry_goes_to_a_store_that_has_not_passed_the_test_of_its_conditional_writes`, in `crates/ledger/tests/archive/outages.rs`.
