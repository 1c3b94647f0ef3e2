# `no-archive = false` turned the archive off

## Who found it
An independent test of the operator's tools.

## How it showed
The settings had `archive` at the file's top, and `no-archive = false` under `[coordinator]`. With test keys the coordinator ran with no archive, in silence, and a lost disk lost a published proof.

## Cause
A flag overrides its alternatives from a weaker source. That rule asked only whether the flag was named, and not for its value. Every switch that conflicts with another flag had the
mistake, in the file and in the environment: `insecure-test-keys = false` cancelled a `ceremony`.

## Fix
A switch that is off overrides nothing but itself.

## Cost
None.

## Test
`a_flag_overrides_its_alternatives_from_a_weaker_source`, in `crates/tutti/src/commands/mod.rs`.
