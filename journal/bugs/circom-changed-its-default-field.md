# The guide's commands proved circomlib's gadgets over the wrong field

## How it showed

circom 2.3.0 compiles for BLS12-381 when it is given no `--prime`. The guide's commands gave none, so they proved circomlib's Poseidon
with constants that nobody chose for that field. Only `tutti circom info` warned, and it advised compiling without `--prime`.

## Cause

The guide relied on another tool's default, and [the earlier fix](advice-to-change-the-prime.md) was a warning in a command that nobody has to run.

## Fix

Every documented command gives the prime. Lowering refuses those gadgets in any field but BN254's, so no command makes keys for them.
Keys that exist are not lowered again, and still serve.

A refusal needs better evidence than a warning. The warning fired on any coefficient of 168,700, which a table of 200,000 entries
has. Baby Jubjub now counts only with both of its Edwards constants or its Montgomery one, and with no other coefficient near them.
A hash's constant counts only at full size, since a circuit that emulates BN254's field has it in 64-bit pieces.

Thirteen circuits of circomlib's templates were each compiled with `--O0`, `--O1` and `--O2`. The matrix's entry missed one of the 39:
`poseidon_old.circom` with `--O2`. So Poseidon is now known by a round constant too.

## Test

`gadgets_that_are_made_for_bn254_are_refused_on_bls12_381`, in `crates/circom/tests/circom/circomlib.rs`, and
`gadgets_for_another_field_get_no_keys_and_no_proof`, in `crates/tutti/tests/end_to_end/circom.rs`. Both give circom 2.2.3 `--prime bls12381`.

## Cost

Setup looks once at each distinct coefficient of a run, which it has in memory already.
