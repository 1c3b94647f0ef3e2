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

## Test

In `crates/circom/tests/circom/steps.rs`: `a_step_whose_state_is_private_is_refused`,
`private_constants_or_accumulators_are_refused_whatever_an_old_sym_file_says` and
`a_step_whose_output_is_not_its_step_out_is_refused`.

## Cost

Every step must be compiled with `--sym`, and call its output `step_out` or `ivc_output`. Keys that were made from such a
step stay forgeable: run setup on the circuit again to find out.
