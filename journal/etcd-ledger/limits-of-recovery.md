# What no recovery can tell

Each case has two histories that leave the cluster with the same things to see, and that call for opposite acts. Whatever the cluster does is wrong in one of them. So each says which act Tutti takes, and why.

## A body that turns up after its id was published as lost

The id's outcome is a failure that says to submit the batch again. In one history the client has done so, or has cancelled the batch in the ledger that was lost. In the other it still wants the old id proven.
Nothing ties the new batch to the old id, and the cancel's every copy is gone. A proof would be a second outcome for one id, and in the first history a second proof of one batch, which cannot be taken back.
Leaving the failure costs one upload, which the client was told to make. A proof that was published before the loss does come back, since it is valid whatever the ledger says.

## Outcomes behind one that is proven again

Outcome 2 is destroyed, outcome 3 is not, and batch 2 can be proven again. Until it is, the ledger can show 3 before 2, which breaks the promised order. It can call 2 lost, which gives up a saved batch. Or it can hold 3 back, which costs only time.
It does that. This page once called it unavoidable that both ids then read as waiting. [That is an open bug](../bugs/published-proof-read-as-accepted.md).

A lost id behind a waiting batch reads as `accepted` too, and may yet be proven if a backup turns up. [Calling it lost early](../bugs/cancel-of-a-lost-id-left-no-trace.md) either gives that batch up, or gets it proven twice.

## A change that got 503

A change is committed to the store, and then to the archive. So 503 means that it may have been made. In one history the change never reached the archive, and a backup or a disk kept it. In the other it did, a client was told, and the archive then went back or was damaged.
The backup, the disk and the archive are the same in both. `--last-id` says that the archive may lack confirmed changes, and a confirmed change must not be lost, so the restore keeps it.
The one exception is [a change that a coordinator would take back by itself](../bugs/restore-undid-a-change-of-a-queue.md).

## A lone start with an old copy of the archive

In one history the archive was put back from a copy, and a leader is promised to fill it again with no operator. In the other the real archive is sound, and the copy is mounted under its name. The store, the marks, the flags and every byte under that name are the same.
A device's or a folder's identity changes in both, and does not exist in a bucket. Only a leader that has the real archive can tell, and [it is asked](../bugs/old-copy-of-the-archive-led.md) if there is one.
So the coordinator leads. It first gives the copy all that the store has, so every change still has two copies, and the real archive catches up when it is mounted again.

## A trial's coordinator beside a stopped ledger

In one history the operator stops the old coordinators, restores onto new disks, and starts a coordinator there, as the manual says. In the other the very same commands are meant as a trial. The old members may run in both.
Only the intent differs, so only a new flag could tell the two apart. If real restores needed it, the documented steps would stop working during a disaster. If trials needed it, it would be forgotten by whoever forgets to give the trial a copy of the archive.
So [the takeover is made harmless](../bugs/trial-took-a-leaderless-archive.md), but for the skipped ids. It stays a known issue, since a release that may change those steps can cure it.

## A disk from before the first archive

In one history a ledger is given its first archive, which is promised to need no command. In the other it had one, its disk and every mark have gone back to before that, and the archive is not mounted.
The second history's nodes are copies of the first's, and both see an empty folder. Nothing that is written when the archive begins can help, since the disk is from before that.
Serving gives ids out twice in the second history, and waiting breaks the promise in the first. Tutti serves, and [halts with both histories kept](../bugs/second-archive-lost-a-batch.md) once the archive is back. It stays a known issue, since a release that demands a command can cure it.

## A queue's settings in a late backup

A restore lost a change of a queue, the ledger served on, and then a backup with that change turns up. In one history the operator has overlooked the loss. In the other the operator has checked the queues, as the manual says, and wants them as they are.
To leave a queue as it is writes nothing. So the settings that have served last stay, and no queue that is in use is removed by a backup.

## Second copies on a coordinator that is not running

The members' disks and the archive are lost, and one coordinator is silent. In one history it is late, and has later proofs than the backup. In the other it was destroyed with the rest.
Only time tells the two apart, and a ledger that waited would wait for ever in the second. So the chain goes on. Until the copies come, their ids show as lost, which tells a client that later proofs may exist.
If they come after a new proof, they show again, and the chain keeps its new end, as after a rewind.
