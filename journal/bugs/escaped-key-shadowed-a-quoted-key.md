# A key whose own text had quotes shadowed another key

## Who found it

An independent test of the API.

## How it showed

After a batch with the key `"\"a\""`, the repeat of another batch, with the key `a` spelt as `"a"`, got 422.

## Cause

A key is saved without its quotes. An earlier release kept them, so a key in quotes is also looked up as it is spelt. The first key was saved as `"a"`, which is the second's spelling.

## Fix

A key whose text is itself in quotes is saved as it is spelt. Every release looks that up first, so a mixed cluster finds it. Three pairs of quotes would
collide with two in the same way, under any name that the release before can find. So such a key gets 400.

A ledger may already hold a batch under each of a key's two names. Then the one that matches the request answers. If it holds only `"a"`, nothing tells which
release saved that, so another body gets 422, and nothing is saved twice.

## Cost

A key in quotes always takes two reads. A key in three pairs of quotes is refused.

## Test

`a_key_whose_text_is_in_quotes_is_another_key`, in `end_to_end/named_ids.rs`.
