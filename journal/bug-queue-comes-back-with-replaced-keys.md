# A queue comes back with keys that are no longer in its folder

**This is still open.**

**How it showed.** A queue's folder had keys A, then B, and then A again, and the queue was removed and added each time. The last `queue add` put B into
service, and waited for workers that could not fetch it. Batches for A got 422.

**Cause.** It came with [the fix that brings a queue back with its keys](bug-queue-that-was-added-again-lost-its-keys.md). `open_own_keys` takes any keys that the
queue has ever had for ones that it was switched from, even if its current set is named by this very folder.

**Fix.** None yet, and none was tried.

**Test.** None yet.

**Found by** a tester of the clients.
