# A named id hid the idempotency key

## Who found it

An independent test of the ledger, and a review of the design.

## How it showed

Batch 1's key, with batch 2's id and body, got 202. So did the same id, key and body with another `rewind`. And a new key that got 202 on a repeated
`PUT` was forgotten, so a `POST` with it saved the batch again.

## Cause

`Earlier::find` returned as soon as the id was known, and never read the key. The ledger's `explain`, which answers an upload that has lost a race for its id,
also said "repeat" without saving that upload's key.

## Fix

A key that was seen before decides. A repeat with a new key goes to the leader, which saves the key before it answers, under the same lock as an upload with that key.
Refusing such a repeat would have been simpler, but the docs say that the same bytes under the same id are always safe, and some HTTP libraries draw a key for each request.

With no key, `rewind` is still not compared for a circuit that has no state. It changes nothing there, so both requests ask for the same proof.

## Cost

A repeat with a new key needs a leader, room, and one write. Any other repeat needs none of those, as before. No format changes.

So a standby that is cut off from the leader answers 503 to such a repeat, as an independent test found. Promises 6 and 113 conflict here. A 202 tells the client that its key has this id,
so a later `POST` with that key, to any coordinator, must get the same id. That `POST` names no id, and equal bytes may rightly be two batches, so only a saved key can tell.
While the key cannot be saved, a 202 therefore risks a second batch, and a 503 costs only a retry. A standby cannot save the key itself, since only the leader writes the archive's log.
Nor would that help while the ledger takes no writes.

A later test found that a standby still passed on the 202 of a leader of an earlier release, which saves no such key. The standby now looks the key up first, and answers 503 if it is not there.
`a_standby_acknowledges_no_new_key_that_an_earlier_leader_has_dropped` shows that, with a leader of `55409c0c`.

## Test

`a_key_holds_though_its_upload_names_an_id`, in `end_to_end/named_ids.rs`.
