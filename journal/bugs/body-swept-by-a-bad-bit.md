# One bad bit in the leader deleted a saved batch's body

## How it showed

A bit flipped in the leader's list of the uploads that it must keep. The next sweep deleted a saved batch's body on
every member. A bit in the name of the next upload had a new body written over a saved one.

## Cause

Every chunk that is not on that list is garbage, and the list had no checksum.

## Fix

The names have a checksum, which is compared before each sweep and before each upload begins. If it does not match, the
term ends and the leader restarts.

A sweep also sees that every batch of the checksummed backlog is on the list.

## Test

`a_bad_bit_in_the_list_of_live_uploads_costs_no_saved_body`, in `crates/ledger/src/term/sweep.rs`. Also
`a_bad_bit_in_the_name_of_a_live_upload_deletes_no_body` and
`a_bad_bit_in_the_name_of_the_next_upload_overwrites_no_body`, in `crates/ledger/src/term/uploads.rs`.

## Cost

One small hash for each waiting batch, at each save and each sweep.
