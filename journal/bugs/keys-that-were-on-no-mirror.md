# With a mirror down, keys that were no longer in their folder were put into service

**How it showed.** The keys in `v2` were added and called off, and `v2` was made again, on both mirrors. One mirror went down. `tutti keys add v2` then
succeeded with the earlier keys, which no worker could fetch. `tutti queue add` did the same.

**Cause.** A node keeps to the manifest that it had while any mirror may have that, so that it can start while the store is down. The leader used that rule to
learn what a folder holds now.

**Fix.** `keys add` and `queue add` read a folder's manifest from the mirrors alone. The top of the store keeps the old rule, since its manifest names the cluster.
A queue that has changed its keys still comes back if the folder of its name has been deleted, now on any leader.

**Test.** `a_queue_gets_the_keys_that_its_folder_has_now_while_a_mirror_is_down`, in `end_to_end/key_folders.rs`.

**Cost.** While every mirror is down, even a repeat of those commands gets 503. While any is, so does a queue that has no folder of its name, unless it is given `--keys-folder`.
