# The fault harness on the one log

## The problem

The harness knew etcd's files, the guard, and a cluster with no archive, in which nothing hid a loss of the members'. Now every cluster has two groups
of copies, and each hides the other's losses. A fault that breaks both at once is outside the fault model, and proves nothing.

## What was chosen

- **To test one group, empty the other.** `ledger-outvote-*` empties every mirror while a member forgets. With the start check turned off, that run gave an id out twice.
- **Wait until the copies are level before the other group's turn.** Under load no two listings are equal, so a name counts as lacking only if it has been
  uneven at every look. That wait is a check too: it shows that copies are refilled.
- **A power cut is a real one.** Each copy lies on an ext4 file system in a file, which is shut down without flushing. Killing a process loses no write, and
  an interposed library would miss calls that the program makes directly. The mutant `sync` shows that the cut drops data. ext4 commits all
  of a journal at any sync, so a missing sync of a folder can still pass.
- **A restore is judged by the same checks,** after the record has lost only what the operator gave up.

## What the first runs found

They ran at a load of 90 to 190 on 32 cores. None lost a confirmed change inside the fault model, or gave an id out twice.

| Found by | What |
|---|---|
| reading, then `archive-foreign` | A leader's stray entry halted the other ledger in whose archive it landed |
| a case | A batch that a restore lost kept its idempotency key, so sending it again saved nothing |
| a case | A bucket that refused deletes kept every body, and the status did not say so |
| a case | A mirror and an archive that had just been copied into place were never synced |
| two cases | A stray ledger denied the cluster's batches, and a standby gave up on a leader whose archive was slow |
| `bits.py` | A body's file with a bad bit in its name was never swept |
| `rolling-restart` | A standby relayed the 503 of a former leader that had just started again |
| `cut-waiting-leader` | A leader that was cut off from the other mirrors held a long wait for 6 s, in place of 3 |
| `disks.py` | `tutti up --members 3` failed to start if the members held an election just then |
| `archive-damaged`, on members | The trial's own mistake. It destroyed every member's snapshot, which is an empty archive, and then demanded a recovery with no operator. One member now keeps its snapshot, as a folder keeps its label |
