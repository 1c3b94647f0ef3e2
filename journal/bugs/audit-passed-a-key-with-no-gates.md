# The audit passed a circom key that had no gates

## How it showed

`tutti audit --trust`, without `--circuit`, passed a circom key whose manifest said that no slice was active, and listed no
assets.

## Cause

A recipe with no assets was taken to be built into the program. But the list of assets is the key store's word.

## Fix

The program lists the kinds of circuit that are built in, and any other needs `--circuit`. A circom recipe with no active slice is
refused as well. See [the ceremony's page](../ceremony.md#what-we-got-wrong).

## Test

`no_contributor_vouches_for_a_circom_key_that_lists_no_assets`, in `crates/tutti/tests/end_to_end/ceremony.rs`, and
`a_recipe_with_no_active_slice_is_no_circuit`, in `crates/circom/tests/circom/witnesses.rs`.

## Cost

None.
