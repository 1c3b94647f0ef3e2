# A restored ledger answered as if it knew what it had lost

**A backup is always behind, and every answer after a restore must allow for that.**

A backup by hand lacks the changes that followed it. The operator supplied the last id, and nothing supplied the lost outcomes, cancels,
queues or revocations.

The cure is [an archive that is written before each answer](../etcd-ledger/archive.md), so that a restore loses nothing. Backups remain for a cluster with no archive.

## What we learned

- **"Not known" needs an answer of its own.** A batch that had been proven read as failed, until an outcome could say `lost`.
- **Doubt spreads along a chain.** One lost cancel changes which of the later batches had a proof.
- **Read and check the whole backup before erasing anything,** and never replace a copy that holds more.
- **A restore must be safe to repeat from any point,** since it is run when things are already going wrong.

## The bugs

Lost data:

- [A backup replaced a later one, and two at once spoilt the file](../bugs/backup-replaces-a-later-one.md)
- [Restoring the wrong file erased a halted ledger](../bugs/restore-erases-the-ledger.md)
- [The way off a ledger without queues lost its revocations and its chain](../bugs/upgrade-loses-revocations.md)
- [A trial restore rewrote the ledger that was in service](../bugs/trial-restore-rewrote-the-live-ledger.md)
- [A restore past a damaged entry called sound proofs lost](../bugs/restore-called-archived-proofs-lost.md)
- [A backup of a restored ledger erased the archive's later changes](../bugs/backup-of-a-restored-ledger-erased-proofs.md)
- [Every change had a sound copy, yet the advised commands lost proofs](../bugs/sound-copies-were-not-joined.md)
- [A catch-up dropped a record that only the archive had](../bugs/catch-up-dropped-a-record.md)
- [Disks that turned up after a restore were erased](../bugs/disks-that-turned-up-were-erased.md)
- [A routine backup replaced the only file that had some lost proofs](../bugs/backup-replaced-the-only-lost-proofs.md)
- [A log grew into a checkpoint from before it went back](../bugs/log-grew-into-a-stale-checkpoint.md)
- [A backup replaced the last copy of pruned outcomes](../bugs/backup-replaced-the-last-copy-of-pruned-outcomes.md)
- [A restore ignored the coordinators' second copies](../bugs/restore-ignored-the-second-copies.md)
- [A step back deleted proofs that a restore had recovered](../bugs/step-back-deleted-recovered-proofs.md)
- [A restore with a backup or a disk that turned up late lost what that had, or stranded a batch](../bugs/late-sources-were-joined-badly.md)
- [A backup that turned up was refused for a batch that it did not hold](../bugs/late-backup-was-refused-for-its-keys.md)
- [One damaged entry of `queue add` lost that queue's waiting batches](../bugs/lost-queue-add-lost-its-batches.md)
- [A restore gave a waiting batch the wrong keys](../bugs/restore-gave-a-waiting-batch-unused-keys.md)
- [A trial restore passed an archive that had lost its old outcomes](../bugs/trial-passed-an-archive-with-no-outcomes.md)
- [A backup that overlapped old disks and a replay lacked idempotency keys](../bugs/backup-overlapped-a-replay.md)
- [After a restore that lost a change of keys, the chain forked](../bugs/lost-keys-hid-the-chains-end.md)
- [A backup made a restore lose batches that it would have proven without that backup](../bugs/backup-made-a-restore-lose-a-waiting-batch.md)
- [A backup that turned up undid a queue's later changes](../bugs/late-backup-undid-later-changes.md)
- [A backup that turned up gave its proofs back, but not their verifying key](../bugs/late-backup-lost-its-verifying-key.md)
- [A batch whose outcome was lost was not proven again, though its body was at hand](../bugs/lost-outcome-was-not-proven-again.md)
- [A restore erased a proof whose id had a pruned outcome in doubt](../bugs/restore-erased-a-proof-behind-a-doubt.md)
- [A restore erased the one change that only the disks had](../bugs/restore-erased-the-disks-last-change.md)
- [After a restore, a fork was proven though a standby had shown later proofs](../bugs/tip-trailed-a-late-standbys-copies.md)
- [A restore with neither an archive nor a backup overlooked the second copies](../bugs/restore-from-nothing-overlooked-second-copies.md)
- [A second restore got a cancelled batch proven](../bugs/cancel-of-a-lost-id-left-no-trace.md)
- [A restore undid a change of a queue that the backup held](../bugs/restore-undid-a-change-of-a-queue.md)
- [A leader's join of its second copies stopped the ledger, or left proofs lost](../bugs/second-copies-were-joined-by-one-leader.md)
- [A trial restore's coordinator took the live archive over](../bugs/trial-took-a-leaderless-archive.md)

Wrong answers:

- [Coordinators took a new ledger before its restore, and gave out id 1 again](../bugs/ids-reused-before-restore.md)
- [A queue that a restore had forgotten began again at id 1](../bugs/restore-forgets-a-queue.md)
- [After a restore, a batch that had been proven read `failed`](../bugs/lost-outcome-reads-failed.md)
- [After a restore, a cancel succeeded for a batch whose proof was published](../bugs/cancel-after-a-restore.md)
- [A restore or a backup took a member's folder for an embedded ledger](../bugs/restore-into-a-members-folder.md)
- [After a restore with no backup, `default` came back by itself and gave out id 1 again](../bugs/restore-restarts-default.md)
- [After a restore, a rival whose proof was published read as plainly failed](../bugs/rival-after-a-restore.md)
- [After a restore, lists of queues showed too low a last id](../bugs/restored-queue-showed-a-low-last-id.md)
- [After a restore, the status listed a revocation that the ledger had lost](../bugs/status-listed-a-lost-revocation.md)
- [A restore let an id be given out twice](../bugs/restore-let-an-id-be-given-twice.md)
- [A restore with the exact last id recorded no restore](../bugs/exact-restore-left-no-trace.md)
- [Two ledgers from one archive gave different answers](../bugs/two-ledgers-on-one-archive.md)
- [A restore past a damaged entry misled its clients and its operator](../bugs/restore-past-damage-misled-its-clients.md)
- [A repeat after a restore gave one id a second proof](../bugs/repeat-after-a-restore-gave-a-second-proof.md)

Crashes and hangs:

- [A restore that has overfilled etcd cannot be run again](../bugs/overfull-restore-cannot-be-run-again.md)
- [An unreadable file of outcomes stopped a replay](../bugs/unreadable-outcomes-stopped-a-replay.md)
- [Three dead ends after a recovery](../bugs/recovery-left-three-dead-ends.md)

Other broken promises:

- [A repeat acknowledged a body that only one group had](../bugs/a-repeat-acknowledged-a-body-in-one-group.md)
- [A backup that was cut short was served as an archive](../bugs/a-cut-backup-was-served.md)
- [An archive with a leftover `backup-end` lost its last batch as `--from`](../bugs/a-leftover-end-cost-a-restore-its-last-batch.md)
- [A backup wrote into its own archive through another mount](../bugs/a-backup-wrote-into-its-own-archive.md)
- [Another ledger's mark cost a restore an acknowledged batch](../bugs/another-ledgers-mark-cost-a-restore-a-batch.md)
- [`lost_batch_id` was given for other bytes](../bugs/lost-batch-id-was-given-for-other-bytes.md)
- [A restore kept a loser whose rival had left no trace](../bugs/a-restore-kept-a-loser-whose-rival-left-no-trace.md)
- [A disk that turned up after a restore did not give back its last proof](../bugs/late-disk-kept-its-last-proof.md)
- [A restore gives up waiting batches and settings beyond a hole](../bugs/restore-gives-up-changes-beyond-a-hole.md)
- [A plain `init` made a second ledger beside stopped coordinators](../bugs/init-made-a-second-ledger.md)
- [A fork asked for a flag that it does not take](../bugs/a-fork-asked-for-a-flag-that-it-lacks.md)
- [The repeat of a restore that had ended advised a new ledger](../bugs/repeated-restore-advised-a-new-ledger.md)
- [After a restore from a backup, `last_pruned` counted outcomes that the archive still served](../bugs/restore-called-archived-outcomes-gone.md)
- [An entry that was damaged just after it was written to the archive needed an operator](../bugs/fresh-state-could-not-be-vouched-for.md)
- [`last_pruned` counted outcomes that the archive still served](../bugs/served-outcomes-were-counted-as-gone.md)
- [Many skipped ids behind a waiting batch ended term after term](../bugs/skipped-ids-behind-a-waiting-batch-ended-terms.md)
- [A trial restore called a busy archive damaged](../bugs/trial-restore-called-a-busy-archive-damaged.md)
- [Nobody led after a restore from a log whose first state and last entry were damaged](../bugs/restored-ledger-had-no-binding.md)
- [After faults of both the disks and the archive, a restore can overlook a sound copy, or trust a wrong one](../bugs/restore-overlooks-sound-pieces.md)
- [Three fixes of restores and of the archive each left a case open](../bugs/three-rests-of-restores.md)
- [A published proof read as `accepted` after a restore](../bugs/published-proof-read-as-accepted.md)
- [A lost id gets 503 while the archive is down](../bugs/lost-id-gets-503-in-an-outage.md)
- [After a second restore from nothing, workers waited for the lost ledger](../bugs/second-restore-stranded-the-workers.md)
- [A batch that showed as lost could not be sent again with its key](../bugs/restore-kept-the-key-of-a-lost-batch.md)
- [A repeat of `restore --new-archive` left the new archive refused](../bugs/repeated-restore-left-the-new-archive-refused.md)
- [A replay erased a lone coordinator's only sound copy of a body](../bugs/replay-erased-a-lone-coordinators-body.md)
- [With no archive, going on from another copy proves a batch that has shown as lost](../bugs/older-copy-proved-a-lost-batch.md)
- [A disk that was put back after a restore had the only sound body, and nobody read it](../bugs/disk-that-was-put-back-gave-no-body.md)
- [A restore called lost proofs pruned, in silence](../bugs/restore-called-lost-proofs-pruned.md)
- [After a restore that reopened a cancelled batch, an earlier release overwrote later proofs](../bugs/cancelled-hole-let-an-earlier-release-in.md)
- [A restore erased a halted ledger's only copies of proofs that its backup had pruned](../bugs/restore-erased-proofs-that-its-backup-had-pruned.md)
- [A backup's cancel denies a proof that a lost ledger published](../bugs/backups-cancel-denies-a-lost-proof.md)
- [Two exits that nobody asked for](../bugs/two-exits-that-nobody-asked-for.md)
- [After a restore with `--last-id`, the status's `backlog` could be too low](../bugs/restored-ledgers-backlog-was-too-low.md)
- [A leader's voucher replaced another ledger's](../bugs/a-voucher-replaced-another-ledgers.md)
