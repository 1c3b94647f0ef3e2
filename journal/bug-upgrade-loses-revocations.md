# The way off a ledger without queues lost its revocations and its chain

## How it showed
The refusal of such a ledger said to carry its last id into a new one. That admitted revoked workers again, let a replayed batch be
proven, gave a repeated request a second id, and showed every published id as failed. Nothing checked the id that the operator typed.

## Cause
This release could read nothing of the earlier format, not even a backup.

## Fix
`tutti ledger restore` takes the earlier program's backup (`backup/before_queues.rs`). Its outcomes, idempotency keys, revocations and the
ends of its chains are carried over, and `--last-id` cannot be below its own. The old ledger is still never opened for writing.

## Test
`a_backup_from_before_queues_carries_its_outcomes_revocations_and_chain_over`, in `crates/ledger/tests/formats.rs`, on the backup that
the earlier format pinned.

## Cost
That one restore holds the backup in memory. Sets of keys are not carried over, and no batch may wait in the backup.
