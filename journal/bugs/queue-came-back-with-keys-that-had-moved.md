# A queue came back with keys that had left their folder

**How it showed.** A queue had its keys in `v1`, and was removed. `v1` was given the queue's name. `queue add` put `v1` back into service, and no worker could open it.
It did the same if `v1` had been made again with other keys. And it passed over an earlier set of the queue's that had been copied into the folder of its name.

**Cause.** [The last fix](queue-passed-over-its-folders-keys.md) took keys that the queue had known under another name for nothing new. The leader then opened the
queue's last set from its own copy, without asking the store.

**Fix.** If the folder of the queue's name has its current keys, they are taken from there. If it has an earlier set from another folder, `queue add` asks for
`--keys-folder`. A queue comes back with its last set only if that set's folder still has it.

**Tests.** `a_queue_follows_its_keys_into_the_folder_of_its_name_or_asks` and `a_queue_does_not_come_back_with_keys_that_have_left_their_folder`, in `end_to_end/key_folders.rs`.

**Cost.** One more case needs the flag.

**Found by** testing the fix for a queue that passed over the keys in its folder.
