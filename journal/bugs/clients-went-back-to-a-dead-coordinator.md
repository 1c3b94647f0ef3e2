# One paused or crawling coordinator held the clients for minutes

## Who found it
An independent test of the clients, and a review of the journal.

## How it showed
With the first coordinator paused, a batch took the Python and TypeScript clients 95 s. One that took bodies slowly, and answered questions at once, held the Rust client for 300 s.

## Cause
The two programs began each request at the first URL. They also ended at a gateway's 502 or 504, and repeated a 503 in silence. The Rust client [could not tell](very-slow-upload-got-rivals.md) a slow coordinator from its own link.

## Fix
The programs stay with the coordinator that answers, and print each refusal. The Rust client tries a second coordinator for 3 s in every 30, and goes on with that copy only if it moves twice as fast.

## Cost
On a slow link of the client's own, the trials share it for a tenth of the time.

## Test
`the_python_client_stays_with_a_coordinator_that_answers` and `a_coordinator_that_crawls_is_left_for_a_quicker_one`.
