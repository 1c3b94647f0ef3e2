# Keys for an old circuit were labelled with the new one's hash

## How it showed

The circuit was compiled again while the first `tutti prove` was lowering it. Later proofs took those keys for the new
circuit's, and proved what it forbids.

## Cause

The hash came from opening the files a second time. So did the SHA-256 that `tutti audit` prints, which could then be of another
circuit than the one that passed.

## Fix

Setup copies the `.r1cs` to a temporary file, hashes the bytes as it copies them, and lowers the copy. The `.wasm` is read
once. An audit takes that same hash from the bytes whose SHA-256 it prints, and fails unless those were lowered.

## Test

`a_circuit_that_is_compiled_again_during_setup_keeps_its_own_hash`, in `crates/circom/tests/circom/steps.rs`, and
`an_audit_passes_only_for_the_bytes_whose_hash_it_has_printed`, end to end.

## Cost

Room for one more copy of the `.r1cs` in `TMPDIR`, and the time to write it, before the lowering begins.
