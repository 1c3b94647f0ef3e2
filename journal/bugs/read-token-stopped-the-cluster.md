# A token that may only read could kill a coordinator, or depose the leader

## How it showed

700 clients that asked for a page of outcomes and did not read it ended a coordinator with 2 GiB. 8,000 idle streams deposed
the leader at each outcome. With large receipts, a page passed the client's 64 MiB, so a reader that was far behind never
caught up. [Taking all the open files](removed-token-went-on-working.md) shut out every upload.

## Cause

A page was bounded in outcomes and not in bytes. An answer was held for as long as its client liked. Streams read the ledger
without taking turns, and the turns that other reads took were common to all tokens.

## Fix

A page ends at 8 MiB, and is read 32 outcomes at a time. Each token has 64 MiB for unread answers, and 16 turns at the ledger
and at the leader, which it needs before it joins the common queue. Streams and the lookups of idempotency keys take turns too.
A write that has stalled for 30 s closes its connection, and the kernel holds only 128 KiB that is unsent.

## Test

`shares::answers_that_a_token_does_not_read_are_bounded_and_cost_no_other_token`, end to end. In the crates:
`a_page_is_bounded_in_bytes_and_has_no_gaps`, `unread_answers_are_bounded_in_bytes`,
`streams_take_turns_at_the_ledger_and_one_tokens_crowd_holds_up_no_other` and
`a_slow_reader_is_served_until_it_stops`.

## Cost

A page of 1,000 outcomes takes 64 reads of the ledger, where it took 5. A page of large outcomes has fewer than `limit`.
