# The guide advised a prime in which circomlib's gadgets are not valid

## How it showed

The guide to circom advised `--prime bls12381` for real funds. A circuit whose witness takes 1.2 s on BN254 then had none after
ten minutes.

## Cause

The advice weighed only the curves' security. circomlib's signature curve is not valid in that field, and its hashes' constants
were not made for it.

## Fix

[The guide](../../docs/building/circom.md) says to keep the prime that a circuit was written for. `tutti circom info` warns if it sees those
constants in a circuit for BLS12-381. It cannot see other assumptions about the field. The warning has since
[become a refusal](circom-changed-its-default-field.md).

## Test

`gadgets_for_another_field_get_no_keys_and_no_proof`, in `crates/tutti/tests/end_to_end/circom.rs`.

## Cost

None.
