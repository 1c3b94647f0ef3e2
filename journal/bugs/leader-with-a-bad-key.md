# A leader with a bad bit in its key led for ever, and proved nothing

## How it showed

It resigned and won again 1,017 times in 45 s, beside two healthy standbys. With other bits, it disputed sound replies for ever.

## Cause

The task that resigned ended with the term, before it had vacated the seat. Nothing read the key again, and nothing watched for a
leader that gets nowhere.

## Fix

A resignation is written by a task of its own. A leader that finds itself wrong, or makes no progress,
[steps aside](../../docs/operating/operations.md#a-leader-that-steps-aside) and executes its program again. See
[the design](../checks.md#a-bad-bit-in-the-leader).

## Test

`a_leader_with_a_bad_bit_in_its_key_reads_it_again` and `a_leader_with_a_bad_bit_in_its_key_hands_over_once`, in
`crates/tutti/tests/end_to_end/bad_memory.rs`; `a_resignation_vacates_the_seat_though_its_caller_is_dropped`, in
`crates/ledger/tests/terms.rs`; and the unit tests of `crates/coordinator/src/leader/progress.rs`.

## Cost

A sound leader may restart for a fault that lies elsewhere. Its limits then double, so that this cannot keep a batch from its
proof.
