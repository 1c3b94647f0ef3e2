# Files in UTF-16 were refused with no word of the cause

**Who found it.** An independent test of the proofs.

**How it showed.** Payments that were saved in UTF-16, as Windows PowerShell does, got a syntax error at their first column.

**Cause.** Each reader turned bytes into text in its own way. Those of tokens and credentials did not even drop UTF-8's byte order mark.

**Fix.** `files/src/text.rs` decodes by the byte order mark, with `encoding_rs`, for payments, accounts, circom's inputs, openings, tokens, credentials and settings.
Receipts and lists of keys are still refused, since `tutti verify` must agree with the frozen verifier, but the error names the cause.

**Cost.** Three more libraries.

**Test.** `a_file_in_utf_16_is_read_or_its_encoding_is_named` and `a_byte_order_mark_is_no_part_of_the_text`.

The settler and the example sequencer had the same mistake, for tokens, keys and receipts. They now use the same reader: `a_token_in_utf_16`, in `settler/tests/chain/stalls.rs`.
