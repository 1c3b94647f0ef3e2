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

At first the ranges widened in doubling steps, and a guard's scrub took all that was left after an empty page. Either way one range in
every 4,096 ids took in most of the ledger, so the work still grew with the square of its age: 92 walks of each key at 700,000 keys, which
the test's 100,000 were too few to show. Both now widen by one character at a time, which makes 21.

etcd's own memory grows with the number of keys. That has [a page of its own](idempotency-keys-outgrew-the-memory.md).

## Test
In `crates/ledger/tests/backups.rs`: `checking_and_backing_up_take_work_in_proportion_to_the_ledger`, which counts the keys that etcd
would walk, and `a_backup_writes_as_it_reads_and_pruning_may_overtake_it`. `pages.rs` and the guard's `scrub.rs` each have
`etcd_walks_each_key_of_an_old_ledger_only_a_few_times`, on 500,000 keys.

## Cost
A read of more than 256 entries makes up to about 30 more calls for each queue's kind of record, and so does a scrub. The order of a backup's items has changed, within format 3.
