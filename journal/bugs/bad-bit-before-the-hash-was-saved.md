# A bit that flipped before a body was hashed was saved as the client's

## Who found it

An independent test of the ledger, and a review of the design.

## How it showed

A bit flipped in a valid upload while it waited for room. The batch got 202 and failed as invalid, and the same bytes then got 422.

## Cause

The first hash was taken as the body left the HTTP library's buffer. The leader had the same gap again for an upload that a standby passed on. The id, the key and `rewind`
got their checksum only after the wait for room, and it was not checked after the wait for a turn.

## Fix

Hashing sooner would only shorten the gap. So the client sends `Content-Digest` (RFC 9530), as a header, or as a trailer for an open batch. A standby checks it and passes it on,
and the leader checks it again. A mismatch gets 503, since the fault may be the cluster's. The command, the crate and both documented clients send one. It is SHA-256, which every language has.

Damage can also get a batch refused before its end. With a header, a final refusal therefore waits for the check. An open batch should be refused early, so the client sends it once more instead.

The id, the key and `rewind` have their checksum from when they are parsed. It is checked before a repeat is answered, and as the ledger is given the batch.

An upload with no digest still has the gap: nothing says what its bytes were.

## Cost

One pass of SHA-256 in the client, and in each coordinator that the upload passes. An invalid open batch is sent twice, and counts as two refusals.

## Test

`end_to_end/digests.rs`, and `a_rejection_of_one_copy_before_its_digest_is_not_final` in `client/tests/open.rs`.
