# A removed admin token worked again when the list of tokens was missing

## How it showed

A coordinator started without `coordinator/tokens`, and took the first admin token, which had been removed.

## Cause

With no list, it fell back on the file `token`, for the sake of credentials from before there were lists.

## Fix

The fallback is gone. Such a coordinator does not start, and says that `tutti credentials add-token --new-list` replaces a lost
list. See [the credentials' page](../credentials.md#tokens).

## Test

`a_lost_list_does_not_bring_a_removed_token_back`, in `crates/tutti/tests/end_to_end/tokens.rs`.

## Cost

A coordinator stays down until it has a list.
