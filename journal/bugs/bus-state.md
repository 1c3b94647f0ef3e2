# A `step_in` that is a bus was refused as an object

## How it showed

The guide says that buses are objects, but `{"step_in": {"x": 1, "y": 2}}` got "takes 2 values, not 0".

## Cause

The state was looked up under its own name, and an object's values are under the names of its fields.

## Fix

Each field is placed where the witness calculator puts it, which is the order of declaration. The same goes for
`batch_constants`, and for a given `step_out` and `batch_out`, which are taken to have the form of `step_in` and `batch_in`.

## Test

`a_state_that_is_a_bus_may_be_given_as_an_object`, in `crates/circom/tests/circom/steps.rs`.

## Cost

One instance of the calculator for each field, once for each batch, and only if objects are given.
