# Coordinators took a new ledger before its restore, and gave out id 1 again

## How it showed
With all three machines lost, the steps were `tutti ledger init` and then the restore. The new machines' coordinators had no marks. They
took the empty ledger in between, a waiting client got id 1 for a second batch, and the restore was refused.

## Cause
A restore needed a store that worked, and any coordinator took an empty store that worked for a new ledger.

## Fix
A coordinator binds an empty replicated ledger only once `tutti ledger init` has declared it new, with the key `new`. `tutti ledger restore`
starts empty members itself and declares nothing, so coordinators wait for it, even if it fails and is run again.

That left whoever runs `init` all the same, as the earlier steps said, and as `helm install` does. So workers now keep the signed last
ids of a replicated ledger too, and halt a new one that would give them out again. The restore then goes onto that halted ledger.
Only if no worker that remembers dials in time does `init` begin at id 1, since nothing then tells that cluster from a new one.

## Test
`an_empty_store_is_no_ledger_until_it_is_restored_or_declared_new` in `crates/ledger/tests/backups.rs`, and the end-to-end test
`coordinators_that_remember_nothing_wait_for_the_restore_of_a_lost_ledger`. For `init`: `workers_halt_a_new_ledger_that_was_made_in_place_of_a_restore`,
and `signed_last_ids_halt_a_new_ledger_once_and_no_ledger_that_has_them` in `crates/ledger/tests/rollback.rs`.

## Cost
One more key. An `init` that is cut short must be run again before coordinators serve. Each coordinator sends each worker about
150 bytes for each batch, and starts up to 2 s later on a ledger that has given out no id. To begin again at id 1, run `tutti credentials disown-marks` too.
