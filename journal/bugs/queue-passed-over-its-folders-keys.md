# After a change of keys, a queue again passed over the keys in its folder

**How it showed.** A queue's folder had keys A, then B. The queue changed to `v2`, and was removed. The folder got A again, but `queue add` brought back `v2` and B.

**Cause.** [The last fix](queue-comes-back-with-replaced-keys.md) compared the folder only with the current set. Keys are new in a folder if they differ from
the last set that came from it.

**Fix.** If the previous set came from the folder, the folder is compared with that. Otherwise the ledger does not say which of the folder's sets was there last.
So if there were several, and the folder has keys that the queue has had, `queue add` refuses, and asks for `--keys-folder`.

**Test.** `a_queue_that_has_changed_its_keys_follows_its_folder_back_or_asks`, in `end_to_end/key_folders.rs`.

**Cost.** That one case needs a flag.

**Found by** testing the fix for a queue that came back with replaced keys.
