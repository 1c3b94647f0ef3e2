# A slow link or slow disks saved no batch at all

## How it showed

With etcd's leader sending at 100 Mbit/s, or with syncs of 200 ms, one batch of 30 MB was saved. With three at once, or a client that
repeats a late request, none ever was, and one term ended after another.

## Cause

Each queue had its own window of chunks, so heartbeats waited behind all of them, and late chunks were sent again. Each repeat
of a request wrote its whole body again, beside the first, which made both later still.

## Fix

A coordinator has one window for all its queues. A request waits for an earlier one with its idempotency key, and writes nothing if that is saved.
If the store does not answer the first, those that wait fail with it. Trying each in turn let them fill the backlog during an outage, which the simulator found.

## Test

`all_the_queues_together_have_one_window_of_chunks` and `a_repeated_request_waits_for_the_first_and_writes_nothing`, in
`crates/ledger/tests/neighbours.rs`, and `repeated_requests_do_not_pile_up_behind_a_store_that_is_silent` beside them.

## Cost

Several queues together no longer get more of a fast link than one does.
