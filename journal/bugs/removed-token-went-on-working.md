# A removed token went on working

## How it showed

A token's holder opened connections until the coordinator had no open files left. The list of tokens could then not be read,
so the token still revoked a worker 15 s after its removal, and the operator could not connect. And a connection that had
shown the token, and then asked for `/healthz` without it, was never closed.

## Cause

Nothing bounded the connections of a caller who had shown a token. A request with no token made the connection forget the
one that it had shown, though it had left the lobby for good. Under a low limit, the two lobbies' least size took every file too.

## Fix

A connection counts against the last token that it has shown, and is closed with it. A token may hold only as many
connections as it leaves free, out of an eighth of the open files (`api/shares.rs`). Standbys' connections have another eighth,
which is shared out in the same way. At first it was not, and under a limit of 1,024 files one token's uploads through two standbys took it all.
A lobby never has more than a quarter.

## Test

`shares::a_token_cannot_use_up_the_open_files_and_so_outlive_its_removal`,
`shares::a_token_cannot_take_all_that_the_standbys_may_pass_on` and
`shares::a_connection_ends_with_its_token_even_if_its_last_request_had_none`, end to end.

## Cost

One token has at most 1,024 connections to a coordinator, or a sixteenth of its limit on open files if that is less. More get 503.
The same holds for its requests that standbys pass on, all together. Those have one more header, `tutti-token-id`.
