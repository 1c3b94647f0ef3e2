# A second restore got a cancelled batch proven

**Who found it.** An independent test of the operator's tools.

**How it showed.** A restore lost batch 2 while batch 1 waited. Id 2 read as `accepted`, and its cancel was told that it would get no new proof. A second restore, with a backup, had it proven.

**Cause.** A cancel is kept in its batch's record, and a lost id has none.

**Fix.** The cancel of a lost id is a change, under `skipped/QUEUE/ID`. Every restore keeps it, as it keeps a revocation, and cancels the batch if that turns up.

Leaving every such id lost was rejected, since it gives up saved batches that nobody has cancelled.

Such an id also had `"lost": true` at once, for a while. An independent test then sent its batch again, as that tells a client to, and a second restore had both proven. That was undone.

**Cost.** One small record for each such cancel. The archive keeps it, and a backup does not. An earlier release ignores it.

**Test.** `a_lost_id_behind_a_waiting_batch_waits_again_only_if_it_was_not_cancelled`, and the case `a_lost_id_keeps_its_cancel_when_its_batch_turns_up`.

## A backup lacks that cancel

The same test saw this in the code, and it then showed on real processes. The disks were lost, and the archive went back to before the cancel. A restore from a backup that was taken after the cancel, and then one from a backup with the batch, had that batch proven.
It is open. The cure is a new kind of item in a backup, which `55409c0c` could not read, so it must wait for a raised format. The expected failure is `a_backup_keeps_the_cancel_of_a_lost_id`.
