# Coordinators took a new ledger before its restore, and gave out id 1 again

## How it showed
With all three machines lost, the steps were `tutti ledger init` and then the restore. The new machines' coordinators had no marks. They
took the empty ledger in between, a waiting client got id 1 for a second batch, and the restore was refused.

## Cause
A restore needed a store that worked, and any coordinator took an empty store that worked for a new ledger.

## Fix
A coordinator binds an empty replicated ledger only once `tutti ledger init` has declared it new, with the key `new`. `tutti ledger restore`
starts empty members itself and declares nothing, so coordinators wait for it, even if it fails and is run again.

`init` on the disks of a lost ledger still begins at id 1: that is what it is for.

## Test
`an_empty_store_is_no_ledger_until_it_is_restored_or_declared_new` in `crates/ledger/tests/backups.rs`, and the end-to-end test
`coordinators_that_remember_nothing_wait_for_the_restore_of_a_lost_ledger`.

## Cost
One more key. An `init` that is cut short must be run again before coordinators serve.
