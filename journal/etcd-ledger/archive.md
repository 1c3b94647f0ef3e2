# A write-ahead archive outside the cluster

*2027-01-08.*

**Each change is committed to the store, then written to the next free slot of a log in a folder or a bucket, and only then told to anyone. Every read compares
the store with that log's end.** A store that is behind is brought forward by whichever coordinator notices. The same place takes the outcomes that are pruned.

## The problem

At `0ae5b47` a lone coordinator that came back with an old disk gave a published id out again in 0.2 s, and both receipts verified. A replicated ledger did the same
if its coordinators went back with it. The defence was [a mark that workers kept](rollback.md). That can only halt a ledger, never mend it, and it fails when workers have no lasting disks.
Seven known issues could lose confirmed data, and three more lost it through their cure, a restore from a backup. A default ledger also filled in 25 days at the target's load, since pruning deleted for good.

## The decisions

### The store first, or the archive first?

| Order | What goes wrong |
|---|---|
| The archive first, as "write-ahead" suggests | A deposed leader, or a write that timed out, can put an entry in the log that the store never commits. If the next leader serves while the archive is down, the log then has an entry that the store lacks. That looks exactly like a store that has gone back, so an ordinary outage would end in a halt |
| **The store first** | The log is always a part of the store's history, so a difference means a real rollback. But a standby could read a change from the store before the archive has it |

The second fault has a cure, and the first has none that we found. A reader probes the log *before* it reads the store, and answers only with what the log has reached, or if the store
records that the archive is behind. So the archive is still ahead of every client. A store that was resumed from a snapshot commits one change that nobody hears of, finds its slot taken, and loses that change in the replay.

### Catching the archive up

| Option | Why not |
|---|---|
| Keep an outbox of changes in the store | It doubles every write during an outage, and grows without bound. A rolled-back archive needs changes that have long left the outbox |
| Number slots by revision, and write a snapshot at the new revision | It leaves free slots below the snapshot. A resumed leader takes one, and acknowledges |
| **Number slots by themselves, and let an entry name a whole state** | Chosen. One conditional write ends any gap: after an outage, a crash between the two steps, a rollback of the archive, damage, or the upgrade of an old ledger |

The price: the leader holds its lock while it reads the store and writes that state, so changes wait for it. Bodies are copied before the lock is taken, and a failing archive is tried ever more rarely, down to every 30 s.
After a long outage the state has every outcome that could not be pruned. **To try next:** read the state under the lock, write it without, and append the changes since as one entry.

### Replaying

A replay computes the state in memory, erases the store and writes the state, under the fence that restores use. Applying only the missing changes would be quicker, but would need a second path for a store that is empty, forked or
too old for the log, and an intermediate state names bodies that have left the archive. A replay keeps the revision, so coordinators' marks and guards' milestones stay valid. Three coordinators notice a rollback at the same moment. If each took
the seat, as restores do, they would depose each other for ever. So they share one fence, and make the same writes.

A store is erased only if that takes back nothing that a client may have heard. A store that acknowledged other changes while the archive was behind is halted, as before.

### Trimming the log without freeing a slot

A trimmed slot is free again, so a leader from an old enough snapshot could take it. After each write the leader lists the log from the slot before, and acknowledges only if its own entry is the last and follows another.
The last entry is never deleted. A pointer object to the last checkpoint would be cheaper than a listing, but a stale writer could set the pointer back.

### Secrets

A batch's record has its seed, and the log and the checkpoints outlive the batch. So the archive's records have no seed: the seed lies with the body, and both are deleted once the outcome is archived.
Bodies that a crash left behind are deleted only after the deleting term has taken a slot later than its listing. No older term can then save them. Deleting them by age would have rested safety on a clock.

### Old outcomes, and idempotency keys

Outcomes go to files of 64, named by queue and id, so no start, restore or read lists them. Idempotency keys stay in the ledger, in packs. With one object for each key, a replicated ledger could not take a POST while its archive
is down. So a start and a restore do grow with the number of keys, by 80 bytes each. Clients that name their ids, as the target's do, send none.

## What failed

- **One log at the archive's top.** The fault harness swapped the folder between a leader's probe and its write, in 6 of 24 trials. The leader wrote its entry into another ledger's log, found the slot before missing, took that for damage,
  and mended it with a whole state: the other ledger's archive was destroyed. In an empty mount point it began a new archive in silence. Nine more trials left a body there. No check before a write can close that gap, so every path now begins with the ledger's id, in a folder that only the first write makes.
- **Halting on an old probe.** Background reads use the last probe, up to a second old. With a store that had just gone back, the coordinator's mark halted the ledger before the next probe mended it. A store that is behind the mark now forces a probe.
- **Trusting a store not to go back between two calls.** The simulator rolled the store back at any instant, under a leader that ran on. The leader read its change back, took the gap for a flipped bit, and wrote the change again: the store was then at the right
  revision with a hole before it, and no comparison could see that. A replay had the same fault between its bulk writes. Now a rewrite checks the revision before it, and each bulk write checks the last. A body whose chunks were lost in that way is read from the archive.
- **Taking one timeout for a failing archive.** A leader that is frozen for a snapshot wakes to find its call timed out. It went on without a sound archive, and acknowledged in a used place. A replicated ledger now tries each call twice.
- **Answering from a read that came before the comparison.** An idempotency key was looked up, the comparison then took that change back, and the client was told an id that belonged to another batch.
- **`init` as the way to adopt an empty archive.** The playbook repeats `init`. With old disks and an archive that was not yet mounted, that switched the protection off in silence, and id 3 was given out again. It now needs `--new-archive`.
- **Refusing a damaged log outright.** One bad bit and a lost disk then cost every outcome. A restore with `--last-id` now goes on from the last entry that replays.
- **Copying outcomes only as they are pruned.** An archive that went back by one second could then lose 64 outcomes. Each file is now written as soon as its outcomes exist, and checked again before the pruning.
- **Testing conditional writes before each catch-up, within the usual 2 s.** SeaweedFS lets racers through one at a time, a second apart. So a replicated ledger on a healthy server was often never archived. The test now runs once in a process, in the background, with 120 s.
  Its first verdict was for good, and an archive that went back during the race was condemned, in about one seed of 3,000. So a failed race is followed by eight more, and a refusal is tried again after five minutes.
- SeaweedFS 4.18 takes about 20 s for its first conditional write after a start, and 10 ms for later ones. The first test looked like a stall of ours.

## What no archive can do

- If a replicated ledger's disks all go while its archive is behind, the changes of that time are gone. So by default [the cluster now stops](archive-outages.md) while the archive is down.
- If the disks and the archive go back together, only a coordinator's own mark or a client's named id can notice.
- With no archive, a batch that a restore has lost gets a second id if it is sent again by POST: nothing remembers its key.

[limits.md](../limits.md) has the arguments.

## What it costs

[The manual](../../docs/operating/ledger.md) has the times. The floor for a folder is two synced writes in a row after the seal, the body's list and the entry, each with a sync of its folder. The first runs beside the store's own
write of the body, and the probe runs beside the store's commit. So only the entry adds to a small batch: 1.5 ms. A body of 30 MB also has its parts hashed again at the seal, which is most of its 3 to 9 ms.
Streaming was not timed by itself. A test shows that under 4 kB is left to write at the seal of a 5 MB body.

On S3 the cost is calls in a row. Behind a proxy that delayed each call by 30 ms, a whole PUT took 0.3 to 0.44 s and a read of one batch 0.25 s, when a probe was two calls in a row. A probe now makes both at once, which has not been timed.
**To try next:** one probe for a whole request in place of three, and no listing after a write that follows a fresh probe.

The target makes 1.4 million outcomes a month, and 50 million in three years. We timed the same ratio at about a ninetieth of that size, and found no growth. A first measurement, not in turns, had the longer history twice as slow:
the machine's load had changed between the two.

A restore is slower than its size suggests, because the state has the last 30,000 revisions, written 64 to a transaction. Larger transactions for the embedded store would mend that.
