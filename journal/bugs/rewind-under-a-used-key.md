# A rewind under a used idempotency key returned the failed id

## How it showed

A batch failed for breaking the chain. Sent again with a rewind and the same key, it got the failed batch's id, and nothing was
saved.

## Cause

The key was compared with the body's digest alone.

## Fix

The digest that is saved with a key also says whether the request rewinds. A repeat that differs in either gets 422.

## Test

`a_repeat_must_ask_to_rewind_if_the_first_request_did`, in `crates/ledger/tests/queues.rs`, and
`replays_and_skips_fail_without_workers_and_a_rewind_is_proven`, in `crates/tutti/tests/end_to_end/chain.rs`.

## Cost

A client that adds or drops a rewind needs a new key.
