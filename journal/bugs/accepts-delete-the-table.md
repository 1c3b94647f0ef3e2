# Two accepts at once deleted a ceremony's only table

## How it showed

A contributor stalled one `tutti ceremony accept`, and spoilt a file under a second. Or it sent two uploads with one table
and two records, and served one slowly. Either way the ceremony was left with no whole table, so every contribution was lost.

## Cause

All runs that save one table share its folder, and a run that failed deleted that folder. The other run had counted those
files as saved, added its record, and deleted the old table. A file that a killed run had copied was never read again,
either.

## Fix

Files arrive in a folder beside the table's, which is all that a failure deletes. They are then moved in and read back,
before the record is made. A table's own folder is deleted only once the store's chain has passed it, which stays true for
ever, so no lock is needed, even on S3. Nothing under `tables/` that is not named as a table is deleted, and nothing is
copied to a store that holds another chain.

## Test

In `crates/ceremony/tests/ceremony/stores.rs`: `a_late_upload_with_the_accepted_one_s_table_leaves_that_table`,
`an_accept_that_fails_beside_another_leaves_a_whole_table`, `a_copy_that_was_damaged_after_a_kill_never_replaces_the_table`
and `an_accept_deletes_nothing_but_tables`.

## Cost

Saving a table reads it once more. On S3 each file is also copied once inside the bucket. An accept that overlaps one that
fails may have to be run again.
