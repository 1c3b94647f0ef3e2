# A backup replaced a later one, and two at once spoilt the file

## How it showed
A nightly `tutti ledger backup --out FILE` ran on a ledger that had gone back. It succeeded, and replaced the only copy of three
published batches. And of two backups to one name, the slower went on writing into the file that the other had confirmed.

## Cause
The new file was renamed over the old with no look at either. Both backups used `FILE.partial`, with no lock.

## Fix
`FILE.partial` is locked from the first byte to the rename, so a second backup is refused. The finished file is read back. It then
replaces `FILE` only if it *covers* it (`backup/cover.rs`): it has every batch, outcome, cancel, idempotency key, queue and revocation
that is there, but for what its own ledger has pruned. The two are compared item by item, since a ledger that went back and grew again
has higher counts and less history. A file that is no backup, or is damaged, is not replaced either.

## Test
In `crates/ledger/tests/backups.rs`: `a_backup_replaces_an_earlier_one_but_not_a_later_one`,
`a_backup_replaces_nothing_that_is_not_from_its_own_past`, `two_backups_at_once_leave_a_whole_file`.

## Cost
A backup reads its own file three times and the earlier one twice. Until somebody moves a refused file aside, backups to that name fail.
The file's items have changed, within format 3.
