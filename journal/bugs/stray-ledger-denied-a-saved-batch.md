# A stray ledger denied a saved batch, or got a new worker

## Who found it

An independent test of the ledger, and a review of the design.

## How it showed

A coordinator that lacked `--ledger`, on a folder with an embedded ledger, was ready while no worker reached it. It said 404 for a proven batch.
And a new worker served a replicated ledger that few of its coordinators kept, while it could not reach the rest.

## Cause

Both took silence for agreement. The coordinator counted as served while no worker objected. The worker waited for unheard coordinators only if the ledger was embedded.

## Fix

An embedded ledger that has given out no id answers 503 until a worker serves it. The empty file `ledger-in-use` in the coordinator's folder records that.
Going by the ids alone failed: a new coordinator that restarted refused the uploads that it should hold while its workers redial.

A worker serves a replicated ledger once it knows the ledgers of most of its coordinators. Asking it to *reach* most would stop new workers while two of three are down.
So each coordinator says how many its ledger's roster names, in `Down::Keepers`. A restored ledger has no roster, and is served at once.
A coordinator of another authority counts as known, or a worker could not be moved between two clusters by its credentials.

[A later fix](stray-ledger-took-the-running-fleet.md) covers a stray with `--workers-needed 0` or with ids of its own, and says what is left.

## Cost

A new lone coordinator is not ready before its first worker. A new worker waits if most of its coordinators have never run, or have been down for over a day.
The status then names one; take it out of `--coordinators`. The protocol's version is 7, and 6 is still spoken.

## Test

`a_stray_ledger_that_no_worker_reaches_denies_no_batch` and `a_new_worker_serves_a_replicated_ledger_only_if_most_of_its_coordinators_keep_it`, in `end_to_end/separate_ledgers.rs`.
