# One planner for every recovery

## The problem
Five paths rebuilt or erased a ledger: a coordinator's replay, a restore from the archive, a restore from a backup, a leader's catch-up, and the command that chose among them.
Each picked one source by its age, and let it replace the other whole. Independent tests found twelve ways in which that lost data that still had a sound copy.
Most took two faults. One took none: a trial restore into a scratch folder wrote to the live cluster's archive.

## The options
| Option | Why not |
|---|---|
| Add a check at each call site | Earlier fixes did that, and each next caller lacked the check |
| Compare better ages, with digests | A restore begins its revisions again, so no age says what a restored ledger holds. Backups with a misleading age also exist already |
| Let the command append the restored state to the archive, once it has seen that nobody else writes there | An idle ledger writes nothing, so no command can see that |
| Erase the store, and then write the union | A crash in between loses whatever only the store had |
| **Gather every source, plan by content in a pure function, and write only the store** | Chosen |

## The design
`crates/ledger/src/recovery/` has three steps.

1. **Gather** reads the store, every sound entry of the log back to its last whole state, the files of outcomes that bear on the plan, the backup and the halt.
   A read that fails ends the recovery. Damage counts only if a second read finds it too.
2. **Plan** tries an exact replay first: from the archive's state, or from the store's if that has come past every gap in the log. The ledger keeps its revision, and needs no operator.
   Only an operator's last ids allow the other plan, a *restore*: the union of all sources, with a placeholder for each id that none has. A placeholder is no knowledge, so it replaces nothing.
   Two batches under one id stop the plan.
3. **Install** erases the store only if the archive has all that the store does. Otherwise it rewrites the store in place, and moves the revision last. A union can be taken again, so a crash costs only a second run.

A restored store notes the archive's slot that it has joined. Its first leader gives the archive a state, after the same planner has checked that the state lacks nothing of the archive's.
If the archive has moved on meanwhile, another ledger lives, and [the restored one stays out](../bugs/trial-took-a-leaderless-archive.md).

That leader first leaves a *claim* in the archive, and waits four seconds. Any other ledger's leader looks for a claim each second, and refuses it (`archive/claim.rs`).
A heartbeat in the archive would show the same, but it would cost every idle cluster a write each second, and the claim costs a read.

## What was wrong at first
`each_call.rs` spoils every call of seven paths in six ways. It showed at once that one bad bit in a *read* of the store made the planner call an outcome lost. So the store's damage, too, now needs two readings.

## What it costs
- A catch-up reads the archive's last state, which is a checkpoint and up to about 256 entries, and a replay reads the store.
- Between a restore and its first leader, only the store knows the skipped ids. If the disks are lost again just then, the restore must be repeated with the same ids.
- The first term after a restore with last ids begins four seconds later.
- A restore with both a backup and an archive holds the backup in memory.
- An id that showed as lost shows its proof again, once a copy of that turns up and is restored.

## What it leaves
- A restore with no archive has one source, so it still streams the backup into the store, after `backup/cover.rs` has checked that nothing is lost. Such a ledger can be larger than memory.
- A replicated ledger's second copies of outcomes are on other machines than the command. [Each coordinator adds its own](../bugs/second-copies-were-joined-by-one-leader.md).
- A waiting batch is lost if the only copy of its record is damaged, even if its body is sound: the body does not say which id or keys it had. So it is if the only record of its queue's keys is damaged.
- A ledger that has no leader for the whole of a claim cannot refuse it. It then follows the restore, or is halted if it has more.
