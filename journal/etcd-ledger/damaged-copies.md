# Each member checks its own copy

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Every entry in etcd ends in a checksum of its key and value. Each [guard](guard.md) checks its own member's copy, compares its
count of writes with the others', and replaces a bad copy by joining again.** Without that, one flipped bit could spread to all
three disks. The price is a slower restart under a large backlog, and room for two copies.

## The problem

First, one bit flipped in a saved body, on one member of three. The next leader read it from etcd's leader, found the digest
wrong, and read the same copy again every second. We had treated a replicated store as one store that is either right or wrong.
The answer then was to read the other copies and write the good one again, and to leave the rest to `tutti ledger status`.

That was not enough. etcd tests a transaction's conditions on each member, against that member's own copy. With one bit flipped in
the record of who leads, a follower skipped every write, and only the full `tutti ledger status` saw it. A member that restarted
wiped its good disk and copied etcd's leader, which by then might be the bad one. Restarting the three in turn stopped the
cluster in 5 trials of 5, and twice erased four published batches from all three disks.

## Finding it

| Option | Result |
|---|---|
| Only the operator's `tutti ledger status` | The first design. We guessed that operators run it before each restart. The chart runs `--quick`, and a crash runs nothing. |
| etcd's own corruption check | Its alarm stops all writes, so one bad copy would stop the ledger. Not built. |
| Guards compare etcd's hashes, and the odd one out rejoins | Hashes compare only at the same compaction, and we compact every second. And a vote fails when it matters: with one member restarting it is one against one, and once etcd has copied the damage it is two against the good copy. Not built. |
| The ledger's own checksums and digests | They cover neither keys nor single chunks, and the guard would have to know every kind of record. Not built. |
| **A checksum on each entry, below the ledger, and a comparison of revisions** | Chosen. A damaged copy knows that it is, with no vote, even while etcd is stopped. Revisions show a skipped write within a second, for three empty transactions. |

Revisions compare with no common clock: ask our member, then theirs, then ours again, each through the log. Between members that
agree the three cannot fall, so there is no false alarm.

## Mending it

| Option | Result |
|---|---|
| Write the good value again | Kept, as `tutti ledger repair`, for when no member can be spared. It suits only values that never change: "write this if it is still that" fails on just the member that needs it. And it cannot bring back skipped writes. |
| **Join again** | Chosen. We had rejected it because it copies from etcd's leader, which may be bad too. So the leader is now scrubbed first, and the old copy is kept until the new one has been. |

A scrub [also reads the running member's file](../bugs/misfiled-record-was-copied.md), since that is what a new member gets.

A damaged member whose writes still agree goes on voting until the others can do without it. Its log is sound.

## The trials

[`harness/bits.py`](../../harness/README.md#a-thousand-flipped-bits) runs them, on whole clusters with etcd 3.4.23 and the disks in
memory. The aim was 1,000 in a row with no loss and no halt. The first two runs each found a fault, and **the fifth, the seventh and the eighth met it.** The fifth had
ten machines of four cores, with four clusters on each. The others shared one host of 32 cores, at a load of 30 to 250.

| Run | Trials | Result |
|---|---|---|
| While the runner was being written | 360 | All passed. |
| First | 250 | One halt: see below. The other clusters broke only a check that the harness had wrong, about idempotency keys. |
| Second, after that fix | 500, and 85 on clusters that were stopped unjudged | One false report of a ledger that had gone back: see below. |
| Third, after the first form of that fix | 500 | All passed, with 4,278 proofs. |
| Fourth, with the fix as it is now | 126 | All passed, with 1,021 proofs. |
| Fifth, at `13b2ed1`, with new seeds | 1,000 | All passed, with 10,689 proofs. |
| Sixth, at `48d1174`, seeds 20000 to 20545 | 538, and some on clusters that were stopped unjudged | One member [could not rejoin](../bugs/misfiled-record-was-copied.md) for two minutes, which ended its cluster's trials. The others passed. |
| Seventh, at `ad3806d`, seeds 40000 to 41007 | 1,008 | All passed, with 8,998 proofs. In 193 the bit was in a key. |
| Eighth, at `95f93793`, after the ledger's last change, seeds 50000 to 51007 | 1,008 | All passed, with 7,699 proofs. In 217 the bit was in a key. [The list](../../harness/records/bits.tsv) has this run. |

No run was seen to lose a batch. The fifth had 67 to 74 trials for each of 14 kinds of record. A guard named the damage in 768 of
them, and one that was running and awake took 1.2 s at the median and 9.5 s at most. We did not trace the others. In the third
run, most of those were in records that are soon written again or deleted, or in counters that nothing reads. None left a damaged
key or value on any member.

## What failed

- **The first form of the fix left a deposed leader a member to write on.** A bid for the *seat*, the record of who leads, also
  checked the heartbeat. A member with a damaged heartbeat skipped the bid, kept the old seat, and took the old leader's writes.
  Reading found this, not a trial. A bid now checks the seat alone.
- **A halt, in trial 178 of a first run.** A flip ended one of two voters while the third member's promotion was in the log, and
  not committed. The guards took the learner for a partner, and started a pair that could elect nobody, for ever. A wiped disk
  at that moment would always have done the same. A partner must now vote in the committed list of members.
- **An entry that vanished with no trace, in trial 5 of the second.** I had assumed that damage is always on the disk to be found. The
  flip changed the revision under which `progress` was filed, and as far as we can tell etcd's next compaction deleted it as unknown.
  etcd ended, all the members restarted, and that disk passed its check. For five seconds one coordinator said that the ledger had
  gone back. The guards then mended it, and nothing was lost. But a write that rested on that answer would have put the bad member
  *ahead*, and in a tie the guards blame the one behind. Now, after each of etcd's elections, a client believes a member's reads only
  once a second member has as many entries.
- **Two tests flipped a bit that etcd never read.** etcd moves a page whenever it writes near it, so the first flip had probably landed on a
  page just left behind, and the test passed on the old code. Tests now repeat until the file holds no whole copy. Later a flip in a
  database of one entry had no effect, probably since etcd keeps so small a one in memory. That test now sees the flip served first.

## The price

With a full backlog of 2 GiB, on one host at a load of 50 to 100 on 32 cores, with the disks in memory. Old and new ran in turn.

| Seconds, in three runs | Before | After |
|---|---|---|
| Saving 70 MB, median | 0.43, 0.73, 0.20 | 0.66, 0.72, 0.32 |
| One member restarts, until three vote | 8.9, 8.7, 5.5 | 23.5, 13.7, 13.0 |
| All restart, until a quorum | 7.0, 8.4, 8.0 | 8.0, 3.5, 5.7 |
| All restart, until three vote | 15.3, 15.0, 12.6 | 36.7, 16.4, 27.3 |

The host was too busy to tell what the checksums and scrubs add to a save. A restarted member reads its own database and waits
for the others' scrubs before it leaves, and needs room for two copies.

## Not covered

- etcd itself sends its leader's database to a member that lags far behind, and asks no guard. Damage that is younger than the last
  scrub can spread that way. Both copies are then replaced from the third, which a test shows. After a stop of all, a member need
  not lag far, and its own copy is overwritten. So damage that the check of the file misses [can reach all three](../bugs/bad-bit-in-a-revision.md). The overwritten database [is kept](../bugs/known-damage-reached-every-member.md) until the new one has been checked.
- Of etcd's own records, that check reads [only those that were seen to do harm](../bugs/bad-bit-in-etcds-own-records.md). It [holds the index of
  the last applied entry against the log](../bugs/applied-index-skipped-a-write.md), unless etcd has an alarm. The thousand trials flip no bit in those records.
- A bit that flips in etcd's memory, in a transaction's condition, makes that member skip it. The guard stops it within seconds,
  and until then a deposed leader can write on it, [but gets no confirmation](../bugs/one-member-confirmed-a-deposed-leaders-write.md). The trials flip bits only in the file.
