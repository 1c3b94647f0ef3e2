# A step whose `step_in` was private got keys that proved false states

## How it showed

With `component main {public [fee]}`, setup took the step, and chained `fee` in place of `step_in`. The real key accepted
that a balance which can only fall went from 1 to 1,000,000.

## Cause

Setup compared only the lengths of the public signals, for a step with just a state. For one with `batch_in` or
`batch_constants` it believed the `.sym`, which may be from an earlier compilation.

## Fix

Setup gives each of the three inputs a mark in the witness calculator, and requires that it appears on the right public wire.
Only the `.sym` names outputs, so every step now needs one, and another output in place of `step_out` is refused too. The
`.r1cs` has no names, so all three files must still come from one compilation.

No check of their contents can replace that. Swap the names `step_in` and `fee` in a sound step, and compile only the `.r1cs`: the
state is now private, but the three files are byte for byte the sound step's, and the keys prove just that step. Where the new `.r1cs` does
differ, showing that the old `.wasm` breaks it takes a valid input, which setup cannot find for a step in general. `pack` has one, and refuses.
Files' times would tell, but not once the files have been copied.

## Test

In `crates/circom/tests/circom/steps.rs`: `a_step_whose_state_is_private_is_refused`,
`private_constants_or_accumulators_are_refused_whatever_an_old_sym_file_says` and
`a_step_whose_output_is_not_its_step_out_is_refused`. Old files have
`an_old_wasm_and_sym_give_no_batch_unless_the_r1cs_agrees_with_them`.

## Cost

Every step must be compiled with `--sym`, and call its output `step_out` or `ivc_output`. Keys that were made from such a
step stay forgeable: run setup on the circuit again to find out.
