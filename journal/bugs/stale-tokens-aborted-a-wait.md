# One coordinator's old list of tokens aborted `submit --wait`

## How it showed

One coordinator did not have a new token yet. `tutti submit --wait` failed, though the others took the token.

## Cause

The client took one coordinator's 401 for the cluster's, and a wait for an outcome asks them all.

## Fix

The client gives up only when every coordinator denies the token. See [the credentials' page](../credentials.md#tokens).

## Test

`one_coordinators_stale_list_of_tokens_stops_no_request` and `a_token_that_every_coordinator_denies_is_rejected`, in
`crates/client/tests/retries.rs`.

## Cost

With a wrong token and one coordinator down, a command tries until its timeout.
