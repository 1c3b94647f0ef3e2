# A lost batch got a second id in silence

**Who found it.** A review of the known limits.

**How it showed.** After a restore, a client sent a lost batch again under its old idempotency key, and got a plain 202 with a new id. The first id's proof could still return, and nothing linked the two ids.

**Cause.** A key is free while its id shows as lost, so the ledger treated it as a key that it had never seen.

**Fix.** The 202 has `lost_batch_id`, on later repeats too, and `tutti submit` prints it. Nothing new is stored: the log has every use of a key, and the look-up now goes back to the use before the latest.
A 410 for the old key was rejected, since the manual tells clients to send lost batches again.

**Cost.** After a restore, each upload has one or two more look-ups of its key, and a repeat has up to four. A key that was lost with its batch [names nothing](../limits.md#an-idempotency-key-is-lost), even if a late backup has it.

**Test.** `a_key_names_its_lost_id_before_and_after_its_batch_is_sent_again`, and the case `a_lost_batch_that_is_sent_again_is_told_its_lost_id`.
