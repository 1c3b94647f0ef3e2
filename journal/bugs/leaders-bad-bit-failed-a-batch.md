# One bad bit in the leader's memory failed a valid batch

## How it showed

A bit flipped in the leader's copy of a saved batch. The workers refused it, the leader's check agreed, and the batch failed for
good.

## Cause

The check used the very inputs that the workers had been sent.

## Fix

Before a batch fails, a new process splits the ledger's copy, which must match its digest. If that does not bear the failure out,
the leader steps aside. See [the options](../checks.md#a-bad-bit-in-the-leader).

## Test

`a_bad_bit_in_a_batch_does_not_fail_it` and `a_bad_bit_in_the_end_of_the_chain_does_not_fail_the_next_batch`, in
`crates/tutti/tests/end_to_end/bad_memory.rs`.

## Cost

One read of the body, and one split, for each failure.
