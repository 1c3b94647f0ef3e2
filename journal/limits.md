# What no fix can reach

*2027-01-09.*

**A fault is listed as [a limit](../docs/known-issues.md#limits-that-no-system-can-avoid), and not as a bug, only if two runs leave the cluster with the same bytes and call for different answers.**
No program can be right in both runs. What is left to choose is to stop, or to say what may be lost.

Three faults were once listed with no such argument, and were bugs: [serving through an outage of the archive by default](etcd-ledger/archive-outages.md),
[one copy of pruned outcomes](bugs/pruned-outcomes-had-one-copy.md), and [a paused member that shows as working](bugs/paused-member-showed-as-working.md).
A fourth had the argument, and [was cured by storing more](vouching.md), so that its two runs differ.

## Every copy is gone

Take two runs that differ only in the contents of one acknowledged change, and destroy every copy of that change. The cluster then holds the same bytes in both, so it cannot give the change back.
One more copy raises the number of faults that this takes, and leaves the limit.

| The case | Why those are all the copies |
|---|---|
| `--no-archive`, or `--serve-without-archive` while the archive is behind | The operator has asked for answers without the archive. The ledger must work with a minority of its members down, so a change may be on a bare majority of the disks |
| The disks and the archive go back together | Apart from backups, and second copies of pruned outcomes, nothing else stores a change |
| The disks are lost, and the change's entry in the archive is destroyed | Until the archive's next whole state, no other entry has that change |
| A pack of old idempotency keys is destroyed on every disk and in the archive | The batches that had those keys have been pruned |

## Nothing remembers an id

Put every disk, mark and archive that the cluster can reach back to before id N was given out. That is, byte for byte, a cluster that was stopped at that moment, and such a cluster must give out N
with no operator. So the first does too. Only a client still knows of N, and [can say so](named-ids.md).

An archive that was behind looks like one that was level, since it took no write that could say otherwise. Skipping a range of ids at every replay would stop the reuse, but
[would leave a gap](etcd-ledger/archive-outages.md#what-to-do-during-an-outage) after each replay that has lost nothing. So with `--serve-without-archive`, this limit holds only as long as ids must have no gaps.
Workers could remember ids too, and [once did](etcd-ledger/rollback.md#marks-that-workers-kept-since-deleted). That is one more memory, which can go back with the others.

## An old archive, one old mirror, and a silent one

Of three mirrors, the second is cut off while the first, the third and the archive confirm some entries. The first and the archive are put back to before those entries, and the third stays silent.
In another run, those entries were never made, the first has merely restarted, and the third's zone is gone for good. The archive and the two mirrors that answer hold the same bytes in both runs, and hear the same silence.
The cluster must go on in the second run, since it promises to work without any one zone. So it goes on in the first too. It could not have left evidence on the second mirror, since it must also confirm entries while that one is cut off.

Every cure must therefore wait in the second run, for as long as the zone is gone. The model tried the weakest such cure, `DistrustsRestarts`: a mirror that has restarted counts only when all answer. That loses nothing with these faults, and **stops after a single
restart while one zone is down,** with no copy at fault. The ledger waits 10 s for the third mirror instead. A `--mark-file` is one more memory, which turns the loss into a halt if it survives.

## A write that stays paused while copies go back again and again

A writer learns of the copies only by calls, and can be paused between any two. Before each call, put that call's group back to what it held, in memory and on disk, in a run with no faults. Afterwards, refill it from the other group.
Only one group forgets at a time, and the writer gets every answer of the sound run. So it confirms its entry, which the copies may have given to a rival meanwhile. Each further call raises the number of faults that this takes, and leaves the limit. Only a clock could end it.

[The rules](one-log/pauses.md) bear a pause across one refill, unless a mirror comes back with its memory, or with a disk from during that pause. An answer can also be delayed after its last check, and arrive after a restore.

## A member that is resumed with its clocks

A member that is resumed from a snapshot of its memory, with every clock set back to match, is byte for byte the member at that earlier time, which must vote and answer. Only another member that saw it since can know better, and in a cluster that works with one member
silent, that may be the silent one. The archive then forgets, and the mirrors refill it.

## An idempotency key is lost

A `POST` whose key has been lost looks like a `POST` with a new key. The cluster can accept both or refuse both. While a damaged pack may still be mended, it refuses every key in that pack's range.
After a restore it must take new batches again, so it takes the repeat too. A client that names the batch's id tells the two apart. Where the key has survived, [the 202 names the lost id](bugs/a-lost-batch-got-a-second-id-in-silence.md).

## A sign-up that a stranger copies after a deep reorg

A block that pays a new account is proven, and its settlement is signed. A reorg past finality then removes that account's sign-up, and a stranger signs up with the same key and amount, at the same index.
In another run, the owner's own sign-up is mined again. The contract compares a request's kind, index, key and amount with the proof, and those are the same in both runs. It must settle the block in the second run, so it does in the first.

The settler [signs no new transaction](bugs/settler-settled-a-copied-sign-up.md) for such a block, but anyone who has the old one can send it.
This limit is that of the circuit's keys and of the deployed contracts. A circuit whose proofs named each account's owner would not have it.

## An entry that nobody can read

The archive's last entry is destroyed, and the ledger has no record of writing it. In one run, that entry was never acknowledged, or the ledger has its change. In the other it was acknowledged, and the disks
then went back to before it. The entry's contents were the only difference. To go on would give an id out twice in the second run, so the cluster stops in both. An operator can ask the clients, and the cluster cannot.

## A bit that flips before the first hash

A client sends a body with no digest, and one bit flips before the cluster has hashed it. Another client sends that changed body on purpose. The cluster holds the same bytes for both, and must save the second.
[Hashing sooner only shortens the gap](bugs/bad-bit-before-the-hash-was-saved.md).

## What a review found

An independent review checked each of the seventeen limits against its argument. Ten held as they stood.

- Three said "damaged" and argued "destroyed". [A single bad bit](bugs/one-bad-bit-in-a-last-copy.md) is a bug.
- The reuse of ids under `--serve-without-archive` is a choice against gaps, and its entry now says so.
- The batch that eats memory needs a `--check-memory` that the manual advises against. Refusing such a value would remove the case. That was not built, so the limit holds only for those who set it.
- Two about reads after a restore did not hold. [A published proof read as `accepted`](bugs/published-proof-read-as-accepted.md), and [a lost id gets 503 in an outage](bugs/lost-id-gets-503-in-an-outage.md). Both are now open bugs.

## Argued elsewhere

- [A log whose last records are zeroed](bugs/log-lost-its-last-writes.md) is the log of a member that lost power before it synced them.
- [A valid batch that crashes the circuit's code](bugs/refused-memory-confirmed-a-crash.md#fix) runs just as an invalid batch that meets the same bug does.
- [Two waits on a crashing batch](inquiry.md#two-waits-that-must-stay) have the evidence that a valid batch gives on faulty machines.
- [The limits of a recovery](etcd-ledger/limits-of-recovery.md) have a page of their own.
