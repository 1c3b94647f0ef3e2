# One paused or crawling coordinator held the clients for minutes

## Who found it
An independent test of the clients, and a review of the journal.

## How it showed
With the first coordinator paused, a batch took the Python and TypeScript clients 95 s. One that took bodies slowly, and answered questions at once, held the Rust client for 300 s.

## Cause
The two programs began each request at the first URL. They also ended at a gateway's 502 or 504, and repeated a 503 in silence. The Rust client [could not tell](very-slow-upload-got-rivals.md) a slow coordinator from its own link.

## Fix
The programs stay with the coordinator that answers, and print each refusal.

The Rust client is not fixed. We had it try a second coordinator for 3 s in every 30, and keep that copy only if it moved twice as fast. That passed the test below.
But in an independent test on a link of 208 kbit/s, an upload that needs 80 s was then not saved in 190 s, so we undid it. The likely cause is that a trial's buffers hold the link long enough for the first copy to seem stalled.

## Cost
None.

## Test
`the_python_client_stays_with_a_coordinator_that_answers`. `a_coordinator_that_crawls_is_left_for_a_quicker_one` is expected to fail.
