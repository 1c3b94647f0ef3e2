# A ledger that had lost only a revocation admitted the worker again

## How it showed

Two members' disks were put back from just before a revocation, and the third was emptied. Once the coordinators had restarted,
the revoked worker was admitted.

## Cause

The high-water mark, by which a coordinator notices that the ledger has gone back, knew only of batches.

## Fix

Every durable change raises one count, with a hash chain over the changes, and the mark holds both. So the ledger is halted, as it
is for a lost cancel or change of keys, and the operator is told to repeat every revocation. See
[the options](../etcd-ledger/rollback.md#what-to-remember).

## Test

`coordinators_remember_a_revocation_across_their_own_crash`, in `crates/tutti/tests/end_to_end/old_ledger.rs`;
`a_lost_change_that_moves_no_id_is_a_rollback_too` and `a_lost_revocation_is_noticed_after_other_changes_have_taken_its_place`, in
`crates/ledger/tests/rollback.rs`.

## Cost

The formats of the ledger and the mark, and two small values in each change's transaction. Such a ledger needs a restore.
