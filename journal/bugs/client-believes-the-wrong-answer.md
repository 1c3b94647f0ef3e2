# `submit` reported a refusal for a saved batch, and `cancel` believed a sign-in page

## How it showed
The leader saved a batch and its answer was lost. A standby with a lower `--batch-max` then said 413, and that was all that `submit`
reported. Behind a gateway that redirects to its sign-in page, `cancel` and `drain` succeeded.

## Cause
The client took the first rejection for the fate of all its attempts. It followed redirects, and did not read the body of a 2xx.

## Fix
`Error::Rejected` has `may_have_acted`. It is set if another attempt at a change was in flight, or had been sent whole and then failed
or got a 503. `submit` then says that the batch may be saved, and gives its idempotency key. No redirect is followed. A cancel or a drain
must be confirmed by name, and a change with no answer's body by a 204.

## Test
In `crates/client/tests/retries.rs`: `a_rejection_keeps_the_doubt_of_an_earlier_attempt`, `a_strangers_page_confirms_no_change`,
`no_redirect_is_followed`.

## Cost
A URL that redirects to a coordinator no longer works. The doubt is also reported after a 503 that in fact saved nothing.
