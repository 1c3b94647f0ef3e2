# Anyone on the machine could read the high-water mark

## How it showed
The file had mode 0644. It names every queue and its last id, and has a digest of the ledger's changes.

## Cause
It was made with `File::create`. Backups and the embedded ledger had been made private already.

## Fix
It is made with `private_file::create`, like them. An existing mark is replaced at the next change.

## Test
`only_the_owner_can_read_a_ledger_its_mark_and_its_backup`, in `crates/ledger/tests/backups.rs`.

## Cost
None.
