# A valid batch failed after its chain's keys were removed and added again

## How it showed

A chain's keys were removed, its last proof was pruned, and a later failure was kept. With the keys added again, the batch that
followed that proof failed, as if the chain had no proof yet.

## Cause

The leader found a chain's end by searching the outcomes, and a chain without keys does not hold pruning back.

## Fix

The ledger saves each chain's tip in the write that publishes an outcome, and never prunes it. See
[why not simply take any start](../etcd-ledger/ledger.md#a-chain-whose-keys-are-removed).

## Test

`a_chain_outlasts_pruning_while_other_keys_are_current_and_while_its_own_are_removed`, in
`crates/tutti/tests/end_to_end/pruning.rs`, and `each_chain_keeps_its_tip_when_its_last_proof_is_pruned`, in
`crates/ledger/tests/queues.rs`.

## Cost

The ledger's format: one tip for each chain.
