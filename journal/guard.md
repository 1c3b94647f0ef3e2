# Guarding etcd against old and empty disks

## The problem
A write is on members 1 and 2. Member 1 dies, 2 comes back with an old or empty disk, and 3 lags. Then 2 and 3 elect a
leader that lacks the write. A study lost it in 5 runs of 5, and the test
`without_guards_an_old_disk_loses_an_acknowledged_write` still does. A disk cannot tell that it is old, so the guard
distrusts its own at every start.

While the other two work that is easy: leave, and join as a new member. The question is what to do with no quorum.

## Options with no quorum
| | Result |
|---|---|
| Start everyone | Loses the write, as above. |
| `--force-new-cluster` on the best disk | Lost the last write in 4 runs of 4: the log's commit index trails its end. |
| Patch the commit index, then force | Kept it, but edits etcd's files, and passes through a single voter. |
| Force, then send the log's tail again | Not built. It too has a single voter, which must be hidden from clients. |
| **Start the best log and one other, unedited** | Kept it in 7 of 7. Stuck if one of only two voters is destroyed. |

The way out of being stuck turned out to need no force. An empty disk is just the oldest disk, so the destroyed voter can
start empty, under its old id, beside the best log alone. The survivor then commits its whole tail in the ordinary way.
So there is never a single voter, and nothing has to hold back acknowledgements while there is one. The guards do this by
themselves if only one disk is bad. If two are, the survivor may lack writes, and `tutti ledger recover` must order it.

## Agreeing with no quorum
The study had one script play all three guards. As separate processes they can act on different views: one picks a pair,
a member restarts with a worse disk, another picks a different pair, and all three run. So each guard pledges itself to a
round, named by the three guards' random session numbers, and starts only on seeing all three pledges. It leaves a round
only by stopping etcd. No clock is involved.

The two best logs are not always a quorum: one may be a learner's, or a removed member's. So the guard also reads the
membership from the log, both as far as it is committed and to its end. `plan.rs` has the cases.

## What failed
- **The log holds changes that etcd refused.** etcd makes a member's id from its address and the second, so a quick second
  rejoin got an id that had just been removed. etcd refused it, my reader counted it, and the recovery started etcd with
  the wrong list of members for ever. The reader now follows removed ids too.
- **etcd outlived its guard**, in 2 soaks of 4. The guard died between starting `setpriv` and that asking the kernel to tie
  the two. I had seen the window and guessed that it was too small to matter. A shell now checks its parent afterwards.
- **A rejoin took 6 s with a tiny database.** I waited for the learner to serve clients, which it often does only after 6 s,
  probably a timeout of etcd's. All that while there were just two voters. Now the guard promotes it once its disk holds
  its own enrolment: about 0.5 s after the rejoin begins. It may still take 6 s to serve.
- **A ruined database beside the best log was tried for ever.** A member whose etcd fails to start is passed over as a
  partner, but the best log must start. Its test passed while the three logs were equal. On a loaded machine it failed in 2
  runs of 2, since the ruined member had one entry more. Giving up on a member after some failed starts would be unsafe: a
  full disk fails too, and may hold the last good copy of a write. So the guard now calls a disk damaged if both headers of
  its database are gone, which is certain. Damage deeper in that file still needs an operator, if the log is the best.

## Figures
On one busy host. All three restarted: a quorum in 1.0 to 1.4 s, three voters in 1.9 s. One restarted under a full backlog
of 2 GiB: three voters in 7 and 13 s (two runs).

The soak kills one to three guards in each round, makes one disk old or empty in most, and then kills or pauses guards and
members while they come back, under writes from two rival coordinators. Since the fixes above: 5 seeds, among them the
two that had failed; 200 rounds; 17,826 acknowledged batches; none lost.

## The price, and what is not covered
- With one member down, restarting a second stops the ledger until the first, or an empty replacement, is back.
- Each restart copies the whole database.
- Two old disks at once can lose writes unnoticed.
- Not tested here: real power loss, and a machine restored with its memory, whose guard would not know that it had stopped.
