# The way off a ledger without queues lost its revocations and its chain

## How it showed
The refusal of such a ledger said to carry its last id into a new one. That admitted revoked workers again, let a replayed batch be
proven, gave a repeated request a second id, and showed every published id as failed. Nothing checked the id that the operator typed.

## Cause
This release could read nothing of the earlier format, not even a backup.

## Fix
`tutti ledger restore` takes the earlier program's backup (`backup/before_queues.rs`). Its outcomes, idempotency keys, revocations and the
ends of its chains are carried over, and `--last-id` cannot be below its own. The old ledger is still never opened for writing.

Trying those steps with the earlier program showed that no coordinator then started, since the list of tokens had gained a column. A whole line without
it is now read: an admin's as for all queues, and any other as for `default`.

## Test
`a_backup_from_before_queues_carries_its_outcomes_revocations_and_chain_over`, in `crates/ledger/tests/formats.rs`, on the backup that
the earlier format pinned. `a_list_from_before_queues_is_read_but_a_line_that_is_cut_short_is_not`, in `crates/net/src/credentials/tokens.rs`.

## Cost
That one restore holds the backup in memory. Sets of keys are not carried over, and no batch may wait in the backup.
