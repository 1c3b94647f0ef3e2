# A ledger that goes back is halted

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Every durable change raises one counter, the ledger's *revision*. Each coordinator remembers the latest that it has seen, its
*high-water mark*, and halts a ledger that is behind it.** If most of the ledger's disks come back old, writes are lost, but an id
must not be given out twice. The price is one more sync for each change, and an operator to restore the ledger. It fails if every
coordinator that knows is down.

Since 2027-01-08, [the archive](archive.md) brings such a ledger forward instead. The halt remains for changes that no archive has.

## The problem

[The guard](guard.md) survives one old disk. With one member down, the other two alone hold the newest writes. If both
then return with old disks, the three make a working ledger that lacks those writes. In a test on real processes, id 2
was published, and then acknowledged for another batch, by a coordinator that had seen the first. Nothing was logged.

The data is gone, and nothing can mend that. But a silent second use of an id is a wrong answer, and can be refused.

## What to remember

| Option | Why not |
|---|---|
| The last published id | An acknowledged id is a promise too. |
| Both counts | A coordinator that was down returns to a ledger that went back and grew again. The counts look right. |
| The epoch as well, as Raft compares terms | Epochs go back with the ledger, and are then used again. |
| Both counts, and the job number and digest of the last batch | The first choice, and wrong: see below. |
| One more count for revocations | Cancels and changes of keys would each need their own, and so would every later kind of change. |
| One count of all changes | Like both counts, it misses a ledger that went back and grew again. |
| **One count, with a hash chain over the changes, and the last 30,000 kept in the ledger** | Chosen, on 2027-01-05. It costs two small values in each change's transaction, and one more read when the count has risen. |

The first choice knew only of batches. Its limit was written down, as if that made it harmless. Then a test from outside put
back two disks from just before a revocation and emptied the third, and the worker was admitted again. Now one function of the
term makes every durable change, and it raises the *revision* and saves the mark, so a new kind of change cannot be forgotten.
Revocations and pruning, which had their own writes, go through it. The same record tells a writer whether a transaction whose
answer was lost has been applied. A test of this found one more hole: a ledger from before the last restore passed if it had
every id. Restores are now ordered by their epochs.

The mark still holds the last id, but only to tell the operator which ids a restore must skip.

The mark is taken *before* each read of the progress, since reads end in any order. The leader writes it to disk before it
answers. It waits for that for at most 0.5 s, and a failure is only a warning: the mark is only a cross-check, so a full disk
under it must not stop a sound ledger. Saving a tiny batch on a busy host, in three alternating runs of 30, took a median of 15.5, 15.5 and
9.5 ms before, and 25, 12 and 10 ms after. The worst went from 47, 32 and 27 ms to 63, 52 and 90.

## Coordinators that remember nothing

A mark protects only its owner. In the usual layout a coordinator shares a machine with a member, so two old disks mean
two old marks, and only one standby knows. That one must stop the others.

| Option | Why not |
|---|---|
| Ask the other coordinators before leading | They know each other only through the leader's address. A paused one adds a timeout to every failover. |
| Require a majority of coordinators | One coordinator of three is enough to work today. The majority may be the two old ones anyway. |
| Let workers carry the mark | It costs bytes from their budget, and lets a worker stop the cluster. |
| **Write a halt into the ledger, and let newcomers wait 2 s for one** | Chosen. |

The halt deposes the leader in the same transaction, so the fence that exists already stops a leader in mid-write. It
outlives the coordinator that wrote it, so wiping that one's disk does not make the error go away. The wait applies
after a start and after 3 s out of contact, so an ordinary failover pays nothing. It is a matter of time, not a proof: if
every coordinator that knows is down, an id is reused, and that is noticed only when one returns.

## Marks that workers kept, since deleted

Until `0ae5b47`, each coordinator also sent its workers its mark, signed with a secret in its `key.pem`, and a worker showed the last one on each new link.
That halted a ledger that had gone back together with its coordinators, but only once a worker with a lasting disk had dialled. A lone coordinator waited up to
15 s for that before it gave out an id. Under workers with new disks, an id was reused in 0.2 s and nothing ever halted.

[The archive](archive.md) replaced those marks. Each of their tests of a lost or old ledger now runs with an archive and with nobody who remembers
(`end_to_end/lost_disks.rs`, `ledger/tests/replaced_stores.rs`), and most assert that nothing is lost, where they had asserted a halt. Carrying them over found one fault of the
archive: it halted a restore whose clock was behind that of the restore before. What is given up is a second defence for a ledger that runs with `--no-archive`.
Pages in `bugs/` about workers' marks name tests that went with them.

## Telling a restore from an accident

A restore goes back on purpose: batches that waited in the backup are proven again. It now leaves a record of its epoch
and its `--last-id`. A coordinator that meets a new record asks only that this id covers its mark, which also catches an
operator who guessed too low.

A command to skip ids in place would have been a second kind of restore. Instead, a restore may now overwrite a halted
ledger. It refuses a backup that holds less than the ledger does.

A ledger that is new on purpose looks just like one that lost all three disks, so it gets no special case. The operator
deletes the marks.

## Coordinators with different ledgers

*2027-01-05.* Three coordinators were started without `--ledger`, so each kept its own. Workers followed the highest epoch. When
that coordinator was killed they went to the next, which gave out ids 1 and 2 again. The coordinators know nothing of each other,
so only the workers can notice. Each ledger now has a random id, which its coordinators tell the workers.

| Option | Why not |
|---|---|
| A worker keeps to the first ledger that it reaches, and saves its id | Workers that reach different ones first split the fleet for good. A lone coordinator's new disk would need every worker reset. |
| Serve only a ledger that most of the coordinators keep | One coordinator of three is enough today, also for a worker that has just started. |
| Never serve an embedded ledger if several coordinators are listed | Safe, and the simplest. But adding a second coordinator by mistake would stop a cluster that worked, and it does nothing about two replicated ledgers. |
| Serve the first address | Lists differ in order and spelling, and the first may be the empty newcomer. |
| **Serve the oldest, a replicated one before any embedded, and an embedded one only once all have answered** | Chosen. It needs nothing on a worker's disk, and a worker of a sound cluster sends no byte for it. |

An id begins with the time when it was made, so the ledger that was in use wins. A wrong clock changes which one wins, but not
that all agree. What is left: a worker that has just started cannot know of an older *replicated* ledger that it has not reached.

Having no workers is not enough to silence the others. With `--workers-needed 0` they would still give out ids, and a client that
waits for an outcome asks every coordinator, and would take their 404 for the answer. So they answer 503, but only while *every*
linked worker objects: one lying worker must not stop a cluster.

## Testing it without losing data

The harness demands that nothing is ever lost, and this fault loses batches. So the harness keeps the two good disks, and
puts them back once every coordinator has refused the old ones. No check had to be loosened. That needed the refusal to be
worked out afresh at each read, not latched, which also lets coordinators run through a restore.
