# A ledger that came back from its archive needed two coordinators

## Who found it

An independent test of the fixes.

## How it showed

The members' disks and two coordinators of three were lost. After a restore from the archive, no restarted worker served the last coordinator, which answered 503.

## Cause

A new worker [waits until it knows the ledger of most of its coordinators](stray-ledger-denied-a-saved-batch.md), and goes by the ledger's roster. The archive has no roster, and the
lost one was read as an empty one. A restore with a backup or last ids is exempt by its epoch. A replay of a whole archive has no such epoch, since it gives back the very same ledger.

## Fix

The write that ends the filling of an empty store also notes that the roster was lost. The coordinators then tell workers not to wait, as for any restored ledger.
`restore`, `recover`, `init` and a coordinator's replay share that write. A new ledger has no such note, so a stray one is still not served.

Exempting every ledger that has given out an id would have been shorter, but a stray can have ids too.

A new cluster still waits until most of a worker's list have run, which for two coordinators is both. Until then its ledger looks just like a stray beside an older one that is down.
For the same reason, a worker cannot serve one coordinator of three on the ledger's identity alone.

## Cost

One more read a second by each coordinator, and one entry among the roster's. An earlier release passes over that entry and deletes it, but then is in the roster itself.
The note stays for good, so a stray ledger that has itself come back from an archive can get a new worker.

## Test

`one_coordinator_of_a_ledger_that_came_back_from_its_archive_is_enough`, in `end_to_end/separate_ledgers.rs`.
