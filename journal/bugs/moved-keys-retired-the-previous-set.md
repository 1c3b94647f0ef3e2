# A queue whose current keys had moved came back without its previous set

**How it showed.** A queue was removed with `v2` current and `v1` previous. `v2` was given the queue's name. After `queue add`, `v1` was out of service, and nothing said so.

**Cause.** Since [the last fix](queue-came-back-with-keys-that-had-moved.md) the keys are taken from their new folder. The ledger took the same keys under another name for other keys,
which take the place of both sets.

**Fix.** The current set only gets its new name. The other set stays, unless it is that set's folder which the keys have moved into.

**Test.** `a_queue_whose_current_keys_have_moved_keeps_its_previous_ones`, in `end_to_end/key_folders.rs`.

**Cost.** None.

**Found by** testing the fix for a queue that came back with keys that had left their folder.
