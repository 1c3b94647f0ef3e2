# A step's inputs were guessed at, and ordinary ones were refused

## How it showed

`{"v": 5, "v": 6}` was proven with 6. `"-+5"` was read as −5, and `[[1, 2, 3], [4]]` filled a 2×2 signal. But a bare integer of over
64 bits, as Python writes it, was refused, and so were `0XFF`, `0b101` and a byte order mark.

## Cause

Steps were read into serde_json's `Value`, which keeps the last of two keys and rounds large integers. `num-bigint` takes a sign of its
own, and underscores. Arrays were flattened with no look at their shape.

## Fix

`tutti_files::json` refuses a repeated key and keeps every digit, for steps, payments and accounts. The items of an array must
have one shape, and a signal may be given under only one spelling. Receipts already refused repeated keys, as the frozen verifier does.

## Test

`an_input_that_could_mean_two_things_is_refused` and `an_input_is_the_same_however_it_is_spelled`, in `crates/circom/tests/circom/steps.rs`, and
`files_from_python_and_from_windows_are_read_exactly_and_repeat_no_key`, in `crates/payments/tests/files.rs`.
