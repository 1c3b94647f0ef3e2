# Keys for an old circuit were labelled with the new one's hash

## How it showed

The circuit was compiled again while the first `tutti prove` was lowering it. Later proofs took those keys for the new
circuit's, and proved what it forbids.

## Cause

The hash came from opening the files a second time.

## Fix

Setup copies the `.r1cs` to a temporary file, hashes the bytes as it copies them, and lowers the copy. The `.wasm` is read
once.

## Test

`a_circuit_that_is_compiled_again_during_setup_keeps_its_own_hash`, in `crates/circom/tests/circom/steps.rs`.

## Cost

Room for one more copy of the `.r1cs` in `TMPDIR`, and the time to write it, before the lowering begins.
