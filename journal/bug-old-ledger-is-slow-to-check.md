# Checking an old ledger took hours, and its backup filled the memory

## How it showed
On the 700,000 keys of a year, `tutti ledger status` had not ended after two minutes. A backup's memory grew with its file.

## Cause
Each page of 256 was asked for with a range that went to the last key, and etcd walks a whole range whatever the limit. A backup read
all of a queue's outcomes before it wrote the first, so that it could start again if pruning overtook it.

## Fix
`pages.rs` ends each range near where the page will, and the members' copies are checked at the same time.
A backup writes each page as it reads it, from the newest id, so pruning only ends
the copy sooner.

etcd's own memory grows with the number of keys. That has [a page of its own](bug-idempotency-keys-outgrew-the-memory.md).

## Test
In `crates/ledger/tests/backups.rs`: `checking_and_backing_up_take_work_in_proportion_to_the_ledger`, which counts the keys that etcd
would walk, and `a_backup_writes_as_it_reads_and_pruning_may_overtake_it`.

## Cost
A read of more than 256 entries makes a few more calls. The order of a backup's items has changed, within format 3.
