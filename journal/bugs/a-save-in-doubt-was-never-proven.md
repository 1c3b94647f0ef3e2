# A save that ended in doubt was never proven, though its leader stayed

**Found by** the simulator, in seeds 1319, 1707, 2431 and 2764 of its chaos and seed 24 of its disasters. It was a regression, and was in no release.

**How it showed.** The archive hung just after a batch's entry was confirmed. The client's repeat got the batch's id, and no worker ever began on it. With a backlog of one, the queue refused everything.

**Cause.** A save now lists its body after its entry, and is in doubt if that takes 10 s. Until then, a doubt had meant the term's end. So the leader left the batch to the next term, and never gave its scheduler the ledger's change.

**Fix.** The leader gives its scheduler the ledger's changes after every try at a save, whatever the result. That replaces two special cases. The simulator copies the call.

**A false alarm beside it.** In seed 1094 of the disasters, a leader woke from a pause, and looked for a body that its successor had proven and deleted. The simulator called that a loss.
It now does so only if a fresh view shows that the batch still waits. A real leader cannot act on such a look: its cancel needs a term that has not ended.
