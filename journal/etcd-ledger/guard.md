# A guard keeps old and empty disks from voting

*Begun on 2027-01-04, and last changed on 2027-01-08.*

**Each etcd member runs under a guard, which distrusts its own disk at every start, and has it leave and join again. With no
quorum, only the most up-to-date log and just enough others start.** Plain etcd loses an acknowledged write when one disk comes
back old. The price is that each restart copies the database, that the guard reads etcd's private files, and that of three
members, one that restarts needs both the others. [Five members](#five-members) remove that last limit.

## The problem

A write is on members 1 and 2. Member 1 dies, 2 comes back with an old or empty disk, and 3 lags. Then 2 and 3 elect a
leader that lacks the write. An experiment lost it in 5 runs of 5, and the test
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

Our prototype had one script play all three guards. As separate processes they can act on different views: one picks a pair,
a member restarts with a worse disk, another picks a different pair, and all three run. So each guard pledges itself to a
round, named by the three guards' random session numbers, and starts only on seeing all three pledges. It leaves a round
only by stopping etcd. No clock is involved.

The two best logs are not always a quorum: one may be a learner's, or a removed member's. So the guard also reads the
membership from the log, both as far as it is committed and to its end. `plan/tests.rs` has the cases.

## What failed

- **The log holds changes that etcd refused.** etcd makes a member's id from its address and the second, so a quick second
  rejoin got an id that had just been removed. etcd refused it, my reader counted it, and the recovery started etcd with
  the wrong list of members for ever. The reader now follows removed ids too.
- **etcd outlived its guard**, in 2 soaks of 4. The guard died between starting `setpriv` and that asking the kernel to tie
  the two. I had seen the window and guessed that it was too small to matter. A shell now checks its parent afterwards.
- **A rejoin took 6 s with a tiny database.** I waited for the learner to serve clients, which it often does only after 6 s,
  probably a timeout of etcd's. All that while there were just two voters. Now the guard promotes it once its disk holds
  its own enrolment: about 0.5 s after the rejoin begins. It could still take 6 s to serve, which
  [a second start](promotion.md) has cured.
- **A ruined database beside the best log was tried for ever.** A member whose etcd fails to start is passed over as a
  partner, but the best log must start. Its test passed while the three logs were equal. On a loaded machine it failed in 2
  runs of 2, since the ruined member had one entry more. Giving up on a member after some failed starts would be unsafe: a
  full disk fails too, and may hold the last good copy of a write. So the guard now calls a disk damaged if both headers of
  its database are gone, which is certain. Damage deeper in that file is now found by reading all of it, and a member that fails for another
  reason is [passed over if only it has the last heartbeats](../bugs/full-disk-keeps-the-ledger-down.md).

## Figures

On one busy host. All three restarted: a quorum in 1.0 to 1.4 s, three voters in 1.9 s. One restarted under a full backlog
of 2 GiB: three voters in 7 and 13 s (two runs).

The soak kills one to three guards in each round, makes one disk old or empty in most, and then kills or pauses guards and
members while they come back, under writes from two rival coordinators. Since the fixes above: 5 seeds, among them the
two that had failed; 200 rounds; 17,826 acknowledged batches; none lost.

## The price, and what is not covered

- With one member down, restarting a second stops the ledger until the first, or an empty replacement, is back.
- Each restart copies the whole database.
- Two old disks at once can lose writes. [Coordinators notice that](rollback.md), and halt the ledger.
- Real power loss was [tested later](../fault-harness.md). Not tested: a machine restored with its memory, whose guard would not know
  that it had stopped.

## A fourth guard

*2027-01-05.* A guard that was given another's `--member` removed that member in order to take its place, 29 times in a
minute. A guard now does nothing until it has asked its own address for a report, and got its own. One whose list gives the place
a new address looks like a replacement machine, so it waits while anything listens at the old address.

## etcd 3.5

Its log, snapshots and database are read by the same code as 3.4's. At first only 3.5.0 to 3.5.2 were refused, since a crash can corrupt them.
The only 3.5 at hand was 3.5.1, so the tests ran it behind a script that claimed a later version: the guard itself has no way round
its refusal. 34 of the 36 fault tests passed on it. The other two exceed the quota, and 3.5.1 then refuses even a transaction
that writes nothing, so no member seems to work. etcd's changelog has the fix in 3.5.7 and 3.4.20.

*2027-01-05.* To see whose fault that was, we filled one bare etcd past a quota of 16 MiB, with none of our code:

| Over the quota | 3.4.23 | 3.5.1 |
|---|---|---|
| a transaction that only reads, or only deletes | answered | "database space exceeded" |
| a read or a delete outside a transaction | answered | answered |

So the bug is etcd's. Ours was to accept 3.5.3 to 3.5.6, and 3.4 before 3.4.20, on which a full ledger can never empty itself.
We could have worked round it with bare reads and deletes. But a read is a transaction so that it goes through etcd's log, and
a delete so that a deposed leader cannot make it, and both are matters of safety. So the guard now refuses those releases too.

**An open question.** Once, on a very busy host, a member on 3.5.1 came back from a kill under load with other writes than its peers. Its guard
mended it and nothing was lost, but the test demanded that no damage be found. That looks like the bug for which 3.5.1 is refused. We could not
show it: 42 more runs on 3.5.1 and 42 on 3.4 all passed, so it may yet have been a false alarm of ours.

*2027-01-08.* The tests now run on Debian 13's 3.5.16, and demand that no damage be found, even after a kill under load. Two of them begin on 3.4.23, and move one member at
a time, or all at once. One fault test of 84 failed at first, and only over words. It flips the first letter of `consistent_index`, and 3.5 keeps `confState` just before that note, so the
guard found the names out of order before it missed the index. The test now flips the last letter. A soak of three members and one of five lost none of 1,369 batches in 70 rounds.

etcd's changelog says that before 3.4.38 and 3.5.23, a member that is sent the leader's database while it defragments can corrupt its own. A member is sent one only when it is
thousands of entries behind. So the guard now defragments only a member that has just applied a barrier. Never defragmenting is no option while bodies are in etcd, since only that lifts the alarm of a full file.

## Five members

*2027-01-05.* The guard never trusts its own disk, so a member that restarts needs both the others. With one machine dead, the
restart of a second stops the ledger until the first is replaced. A fleet that runs for years will meet that.

### Options

| | |
|---|---|
| Three members, and trust a disk after a clean stop | Unsafe. A copy of a cleanly stopped disk is just as clean, and old. It also does nothing for the time that the member is down. |
| Three members, and let the survivor vouch for the other's disk | The ledger still stops while the second is down, and one bad disk then takes a new argument. |
| Five, where any number may leave and rejoin at once | With two out, three vote and a write is on two disks. An old disk may also remember such a small cluster, in which it and one lagging member are a quorum. I found no simple rule for whom to start after that. |
| **Five, of which one is out at a time** | Four or five vote, so the quorum is three in every log that there has ever been. |

The last keeps the argument that three members already had: a write is on a quorum of disks; after a total stop just a
quorum starts, with the *best log*, the most up to date, in it; so nobody leads without that log's vote. It holds with two bad disks of five.

### One at a time

With three members that is free, since a guard leaves only when both the others work. With five, two guards can each see
three others working. etcd allows only one learner, but a member must be removed before its address can be added again, so
that limit comes too late. Asking the other guards fails too: a silent one may be paused just before it leaves.

So a guard takes a *turn*: it writes the id of the member that it will remove into etcd, by compare-and-set (`turn.rs`). I first
meant it as a lock, and each way of releasing that had a race with a late message. A turn needs no release: it is over once that
member is gone, or works again.

### Evidence

Real guards and etcd members, under writes from two rival coordinators, in `crates/guard/tests/faults/five.rs`. With one
machine dead each of the others is restarted, two with empty disks. A write that is left on one disk of five survives. The
soak kills two to five guards in each round, spoils up to two disks, and kills or pauses more while they come back.

The soak's first run, with seed 7, hung. It had killed a guard's child while that was only `etcd --version`, and the guard took
that for a missing etcd, and exited. Three members had the same flaw. The guard now asks again. Since then: seeds 7 to 10,
120 rounds, 7,715 acknowledged batches, none lost.

The test that restarts two members at the same moment passed even with the turns taken out: the race is too narrow to hit. So
another test writes a turn itself.

### Two empty members waited for each other

`three_lost_disks_take_a_command` failed once in CI. `recover` had started the best log and two empty members, etcd never
worked, and after that the guards waited for an operator again. Of 24 copies of the test run at once, 12 stalled for 30 s
or more. The test had hidden that: it usually passed on a later attempt, well within its time limit.

etcd's own log showed why. A member with an empty disk opens its peer port, and then asks every other member for its
version, with no time limit. It answers nobody until it is done. So two that start within a few milliseconds wait for each
other for ever. Three members never start two empty ones, and the members of a new cluster put a limit of a second on their questions.

| Option | |
|---|---|
| Start them a few seconds apart | The same race, only rarer. |
| Probe the first one's peer port | A second kind of call to etcd. A TLS handshake is no sign, since it succeeds while etcd waits. |
| **The second waits until the first one's guard says that its etcd has made its log** | No clock, and no new message. |

The second fault was that `recover` gave its order once, and a guard forgets an order after 30 s or when it restarts. That
held for three members too. Keeping the order on disk would let it cover a later loss, which no operator had agreed to. So the
command repeats it whenever the guards are stuck, as `init` always has, and stops as soon as a member works. A restore
needs only `init`. Each fault has a test that holds etcd back at the critical moment, and fails without the fix.

### The price

- A machine that dies while it rejoins keeps the next member out for 30 s, until it is [relieved](../bugs/stuck-joiner-shut-the-others-out.md).
- With three down, all five guards must answer before any member starts.
- Three members cannot become five without a backup, a restore and a stop.
