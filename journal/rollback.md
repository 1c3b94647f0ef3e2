# A ledger that goes back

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
| **Both counts, and the job number and digest of the last batch** | Chosen. It costs two more reads when there is a new id. |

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

## Telling a restore from an accident
A restore goes back on purpose: batches that waited in the backup are proven again. It now leaves a record of its epoch
and its `--last-id`. A coordinator that meets a new record asks only that this id covers its mark, which also catches an
operator who guessed too low.

A command to skip ids in place would have been a second kind of restore. Instead, a restore may now overwrite a halted
ledger. It refuses a backup that holds less than the ledger does.

A ledger that is new on purpose looks just like one that lost all three disks, so it gets no special case. The operator
deletes the marks.

## Testing it without losing data
The harness demands that nothing is ever lost, and this fault loses batches. So the harness keeps the two good disks, and
puts them back once every coordinator has refused the old ones. No check had to be loosened. That needed the refusal to be
worked out afresh at each read, not latched, which also lets coordinators run through a restore.
