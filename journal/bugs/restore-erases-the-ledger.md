# Restoring the wrong file erased a halted ledger

## How it showed
An earlier backup with the same last id erased a cancel and a failure, and the cancelled batch was proven. Another cluster's backup
erased everything.

## Cause
The restore compared only last ids, and erased the ledger before it had read the file's items.

## Fix
The whole file is checked first (`backup/checked.rs`): its order, each waiting body against its digest, and that every id is accounted
for. A halted ledger is then listed as for a backup, and is erased only if the file covers it (`backup/cover.rs`).

## Test
In `crates/ledger/tests/backups.rs`: `a_restore_erases_nothing_that_its_file_lacks`,
`a_halted_ledger_takes_a_later_backup_of_its_own_and_no_other_ledgers`, `a_file_that_cannot_be_restored_to_its_end_erases_nothing`.

## Cost
A restore reads the halted ledger once. One that is halted and also too damaged to read is left alone, so its backup goes to a new ledger.
