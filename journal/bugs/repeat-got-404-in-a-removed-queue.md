# A repeat with a new key got 404 in a removed queue

**Who found it.** An independent test of the core.

**How it showed.** The repeat of a proven batch, under its id and a new idempotency key, was told that there is no such queue.

**Cause.** [Saving the new key](named-id-hid-the-idempotency-key.md) began with the check that a new batch gets.

**Fix.** The key is saved in a removed queue too.

**Cost.** None.

**Test.** `a_repeat_saves_its_new_key_in_a_removed_queue_too`.
