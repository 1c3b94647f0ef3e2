# The compiled program branched on each bit of a contributor's secrets

## How it showed

One trace of the release program's branches gave away both of a contributor's secrets.

## Cause

The source chose between points with `select_unpredictable`. That is only a hint, and the compiler made jumps of it.

## Fix

The selection is the processor's conditional move, from the crate `cmov`. [Three more leaks](../ceremony.md#the-compiler-undid-it)
were removed with it. [The branches that remain](../../docs/operating/ceremony.md#constant-time) are on values that are published.

## Test

`no_branch_or_address_depends_on_a_contributors_secrets_on_bn254`, with its twin for the other curve in
`crates/tutti/tests/end_to_end/constant_time/`, runs the program that ships under valgrind, with the secrets marked as undefined.
At first it ran only what `cargo test` builds, in which the tests' dependencies turn on more features of the arithmetic. Now it runs both.
Valgrind has no AVX-512, so `crates/kernels/tests/same_steps.rs` compares those kernels' steps for two sets of secrets. That
checks nothing on a processor without them, and neither test has run on Arm.

## Cost

No time that [could be measured](../ceremony.md#the-compiler-undid-it). The tests need valgrind.
