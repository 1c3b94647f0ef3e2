# A learner is stopped while it is promoted

**The guard stops a learner's etcd once it has caught up, has it promoted, and starts it again from the same disk.** That cures two faults: a
stall of 7 s after a death, and a wait for an operator after one lost disk. The price is one more start of etcd in each rejoin.

## The stall

A member was killed 5 s after another had joined again. Most such deaths stopped the ledger for at most 1 s, but 7 of 87 did so for 7 s. A probe showed that the disk was quick.

etcd's own log, at a lower level than the guard asks for, gave the cause. etcd serves no client until it has applied an announcement of its own addresses, and it repeats
that only every 6 s. A new member sends the announcement as soon as it hears from the leader, which makes its snapshot for that member at about the same moment.
If the announcement is inside the snapshot, the member never applies it. Of 56 first snapshots, 11 held it, and all 11 members timed out. Of the other 45, one did.

Such a member votes, so writes go on. But after an election a read counts only once [a second member has as many entries](damaged-copies.md), and
with one member dead, the only second member answered nobody. An election at 5 s could also swallow the repeat at 6 s, and the next came at 12 s.
There were just as many stalls as members that timed out twice: 3 and 3 on etcd 3.4.23, and 6 and 6 on 3.5.16.

We had [seen the 6 s before](guard.md#what-failed), and only stopped waiting for them.

## The lost write

A learner that runs can store its promotion, and a write after it, before it hears that the promotion is committed. The leader then counts it for that write.
If the leader's disk is lost just then, the write is only on a member that believes it is a learner, and so [cannot lead](../bugs/lost-disk-during-a-rejoin.md).

## Options

| Option | The stall | The lost write |
|---|---|---|
| Promote only a learner that serves | Worse: two voters for 6 s, and a death then stops the ledger until that machine is back | no help |
| Shorten etcd's timeout | It is 5 s and two election timeouts, with no flag of its own | no help |
| Trust a member across an election while its connection lasts | No help to a coordinator that has just connected | no help |
| Have every write check a key that the guard sets during a promotion | no help | Writes stop in each rejoin, and for good if that guard dies |
| Write into the learner's log that its promotion is committed | no help | May be untrue, and edits the only disk with the write |
| Pause the learner with a signal | no help | The early messages wait in its socket |
| **Stop the learner, promote it, and start it again** | Its new announcement comes through the log | It is sent its promotion together with the news of the commit |

Only the last was built. The second start trusts the disk, which is safe since that member has not voted yet, and the guard checks the disk's id first.
etcd refuses to promote a learner that has confirmed under nine tenths of the log. The guard then runs the learner until it serves, and tries again. None of 241 rejoins needed that.

## Figures

Three members and three coordinators, on one host of 32 cores at a load of 15 to 80. Each member in turn is killed, and a read is timed. Old and new ran side by side, but for the first row.

| The death comes | etcd | Before: stalls of over 5 s | After | The longest wait after |
|---|---|---|---|---|
| 5 s after a promotion | 3.4.23 | 3 of 59 | 0 of 82 | 1.1 s |
| 5 s after a promotion | 3.5.16 | 6 of 76 | 0 of 82 | 1.5 s |
| within 50 ms of a promotion | 3.5.16 | 8 of 54 | 4 of 77 | 6.4 s |

In the first two rows, 37 of 135 new members timed out before, and none of 164 after. In the third, the usual wait rose from about 0.6 s to 0.8 s, since the new voter is still starting.
With a backlog of 2 GiB on that busy host, a restarted member was promoted after 21.5 s, and served 2.1 s later (one run, and none of the old code).

## What is left

- A death in the fraction of a second that the second start takes can swallow the new announcement too. Reads then stop for 6 s, as the third row shows.
- A learner can still have its uncommitted promotion and the longest log: if its disk is from an earlier release, its last write was torn,
  or it got a message which the network had held through the restart. The round then [goes on from that learner](../bugs/write-was-left-on-a-learner.md).

## Tests

`crates/guard/tests/faults/promotions.rs`. `plan::model` now runs twice. With learners stopped or running, one bad disk of three or two of five loses no write, and never makes the guards wait.

`reads_go_on_after_a_death_just_after_a_promotion` is expected to fail. It holds the new voter's packets in a queue for 0.3 s, and kills etcd's leader while the announcement is in that queue.
A read then takes about 6 s. If the announcement has arrived, it takes about 1 s or less.
