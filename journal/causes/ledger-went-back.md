# Nothing outside the ledger knew how far the ledger had got

**Only a memory outside the lost disks can show that a ledger has gone back.**

Consensus cannot notice that most of its disks are old or empty. So coordinators, and later workers, kept a
[high-water mark](../etcd-ledger/rollback.md) of the ledger. Each bug here is a case that the marks did not cover, or in which a mark halted a sound ledger.

The cure is [an archive outside the cluster](../etcd-ledger/archive.md), which holds the changes themselves. The workers' marks are gone.

## What we learned

- **A mark shows a loss, and cannot repair it.** The mark holds no batch, so the best result is a halt.
- **A memory that may be absent is no defence.** While every worker that remembers is away, an old ledger looks new. Workers whose names and disks do not last never remember.
- **Cover every change and every read.** The first marks followed only ids, and missed a lost revocation. Then only some reads were compared with the mark.
- **Compare histories, and not numbers.** A ledger that has gone back and grown again has every id that the mark names.
- **An empty folder is not evidence of a new cluster.**

## The bugs

Lost data:

- [A lone coordinator's batches are lost with its disk](../bugs/lone-disk-is-the-only-copy.md)
- [A standby acknowledged a batch that the archive lacked](../bugs/standby-acknowledged-an-unarchived-batch.md)
- [An entry of the log counted as archived before its folder was synced](../bugs/entry-was-shown-before-its-folder-was-synced.md)
- [An archive that had gone back lacked pruned outcomes for ten minutes](../bugs/caught-up-archive-lacked-pruned-outcomes.md)
- [A new idempotency key was acknowledged before the archive had it](../bugs/new-key-was-acknowledged-before-it-was-archived.md)
- [A coordinator with an old copy of the archive led once no other did](../bugs/old-copy-of-the-archive-led.md)
- [A ledger that had begun a second archive lost a batch when the first came back](../bugs/second-archive-lost-a-batch.md)
- [A batch was acknowledged after the archive had lost its body](../bugs/batch-was-acknowledged-without-its-archived-body.md)

Wrong answers:

- [A ledger that had gone back and then grown far was not noticed](../bugs/old-mark-is-not-compared.md)
- [A high-water mark that waited for a slow disk was never saved](../bugs/mark-not-saved.md)
- [Coordinators that each kept their own ledger gave out the same ids](../bugs/separate-ledgers.md)
- [A lone coordinator with an old or empty disk gave out ids again](../bugs/lone-coordinator-reuses-ids.md)
- [A lone coordinator reused ids after its workers had restarted, come late, or been through a rotation](../bugs/workers-forget-a-lone-coordinators-mark.md)
- [A replicated ledger that went back with all its coordinators gave out an id again, though its workers knew better](../bugs/workers-let-an-old-replicated-ledger-pass.md)
- [A coordinator that slept through a restore went on as before it](../bugs/restore-between-two-polls.md)
- [A ledger that was lost, or being restored, said that there was no such queue](../bugs/no-such-queue-during-a-restore.md)
- [Workers did not halt a replicated ledger that had gone back to before a restore](../bugs/snapshot-from-before-a-restore.md)
- [A worker that came late did not halt a replicated ledger that had been made in the place of its own](../bugs/late-worker-let-a-new-ledger-pass.md)
- [A halted ledger gave an id for a repeated upload](../bugs/halted-ledger-answered-a-repeat.md)
- [Workers did not halt a replicated ledger that had gone back and then grown past their marks](../bugs/ledger-grew-past-a-workers-mark.md)
- [A coordinator could name a ledger that never existed](../bugs/identity-from-two-ledgers.md)
- [A `--mark-file` that could not be written was only a line in the log](../bugs/mark-file-was-never-written.md)
- [The status did not say that the mark could not be saved](../bugs/status-hid-an-unsaved-mark.md)
- [An id got two receipts after an outage of the archive](../bugs/id-reused-after-an-outage.md)
- [Old evidence let a ledger that had gone back serve without its archive](../bugs/old-evidence-of-an-outage.md)
- [Epochs fell with an old disk, and an old ticket undid a later change](../bugs/epochs-fell-with-an-old-disk.md)
- [The status listed a revocation that the archive lacked](../bugs/status-listed-an-unarchived-revocation.md)

Who gets in, and what they can do:

- [A ledger that had lost only a revocation admitted the worker again](../bugs/lost-revocation.md)
- [Anyone on the machine could read the high-water mark](../bugs/mark-is-readable-by-all.md)

Crashes and hangs:

- [A worker's true mark could halt a sound ledger](../bugs/true-mark-halted-a-sound-ledger.md)
- [A damaged mark on a worker's disk shut that worker out for good](../bugs/damaged-mark-shut-a-worker-out.md)
- [A standby's mark halted a sound ledger after a restore with no backup](../bugs/standby-signed-in-the-old-ledgers-name.md)
- [A paused coordinator held the workers to a ledger that had been replaced](../bugs/paused-coordinator-holds-the-workers.md)
- [After a restore, a coordinator that was cut off from the members held the workers](../bugs/cut-off-coordinator-held-the-workers.md)

Other broken promises:

- [The benchmark's `node stop` left the workers' marks](../bugs/benchmark-kept-the-marks.md)
- [The status missed a mark that was not saved](../bugs/status-missed-an-unsaved-mark.md)
- [With `--serve-without-archive`, a leader let standbys answer from a store that had gone back](../bugs/leader-vouched-for-an-old-store.md)
- [An append's second look could read the boundary first](../bugs/second-look-read-the-boundary-first.md)
- [A mirror counted an entry that it had not synced](../bugs/a-mirror-counted-an-entry-that-it-had-not-synced.md)
