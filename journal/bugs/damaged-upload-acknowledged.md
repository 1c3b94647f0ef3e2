# A standby's damaged copy of an upload was saved and acknowledged

## How it showed

A bit flipped in a standby's copy of an open upload, and the leader changed. The standby sent its copy to the next
leader, which saved it. The client got 202, its valid batch failed, and the same request again got 422.

## Cause

The standby hashed the body as it came, but never compared that with what it passed on.

## Fix

Every reader of an upload hashes what it takes. If that is not what came, or if the queue, the key or `rewind` has
changed, it gets an error instead of the last piece, and the client gets 503. A leader may refuse a damaged copy before
its end, so the copy is also checked before any final refusal.

## Test

`a_bad_bit_in_a_standbys_copy_of_an_open_upload_is_not_saved`, end to end.

## Cost

One more hash of the body on each coordinator that it passes, as it comes, and another if it is refused.
