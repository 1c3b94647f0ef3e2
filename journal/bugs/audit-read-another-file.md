# The audit read another file than the one named, and passed a backdoored key

## How it showed

`tutti audit --circuit X.r1cs` passed a key for another circuit, which had been shipped beside the honest one as `X.r1cs.r1cs`.

## Cause

`--circuit NAME` could mean `NAME.r1cs`, and that was tried first.

## Fix

A path that names a file means that file. The audit takes nothing else, and prints the path and its SHA-256. It was
[one of three such guesses](../ceremony.md#what-we-got-wrong).

## Test

`an_audit_reads_exactly_the_file_that_it_is_given`, in `crates/tutti/tests/end_to_end/circom.rs`, and
`a_file_that_is_named_is_never_taken_for_another`, in `crates/circom/tests/circom/witnesses.rs`.

## Cost

The audit needs the file's whole name.
