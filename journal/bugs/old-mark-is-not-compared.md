# A ledger that had gone back and then grown far was not noticed

## How it showed

By reading, and then in a test. A cancel was lost with old disks, and the only coordinator that knew of it came back more than 30,000 changes later.
It noticed nothing.

## Cause

A mark was compared with the ledger's revision of the same number, and only the last 30,000 are kept.

## Fix

Each revision names its term, by an id that comes from the digest after that term's first change. The ledger keeps every term's last count for ever.
A mark whose revision is no longer kept must lie within its term.

## Test

`a_lost_cancel_is_noticed_however_far_the_ledger_has_grown_since`, in `crates/ledger/tests/rollback.rs`.

## Cost

The formats of a revision and of the mark. One more small write in each change, and one entry for each term that has changed anything.
