# A queue came back with keys that were no longer in its folder

**How it showed.** A queue's folder had keys A, then B, and then A again, and the queue was removed and added each time. The last `queue add` put B into
service, and waited for workers that could not fetch it. Batches for A got 422.

**Cause.** It came with [the fix that brings a queue back with its keys](queue-that-was-added-again-lost-its-keys.md). `open_own_keys` took any keys that the
queue had ever had for ones that it was switched from, even if its current set was named by this very folder.

**Fix.** If the current set came from that folder, the folder's keys now take its place.

**Test.** `a_queue_that_is_added_again_follows_its_folder_back_to_earlier_keys`, in `end_to_end/changing_keys.rs`.

**Cost.** None.
