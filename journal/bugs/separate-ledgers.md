# Coordinators that each kept their own ledger gave out the same ids

## How it showed

Three coordinators were started without `--ledger`. When the one in use was killed, the next gave out ids 1 and 2 again.

## Cause

Each kept an embedded ledger, and knew nothing of the others. Workers followed whichever had the highest epoch.

## Fix

Each ledger has an id, and workers all choose the same one, whichever they reach first. A coordinator whose workers all serve
another ledger answers 503, and `tutti status` says why. See
[the rule, and its limit](../etcd-ledger/rollback.md#coordinators-with-different-ledgers).

Workers still serve a restored ledger, and a lone coordinator's new disk. The new disk
[must be told the last id](lone-coordinator-reuses-ids.md) first.

## Test

`workers_serve_one_ledger_whichever_they_reach_first`, in `crates/tutti/tests/end_to_end/separate_ledgers.rs`, and the unit tests of `crates/worker/src/ledgers.rs`.

## Cost

The workers' protocol. A worker that lists several coordinators serves an embedded ledger only once all of them have answered.
