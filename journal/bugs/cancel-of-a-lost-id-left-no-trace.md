# A second restore got a cancelled batch proven

**Who found it.** An independent test of the operator's tools.

**How it showed.** A restore lost batch 2 while batch 1 waited. Id 2 read as `accepted`, and its cancel was told that it would get no new proof. A second restore, with a backup, had it proven.

**Cause.** A cancel is kept in its batch's record, and a lost id has none.

**Fix.** The cancel of a lost id is a change, under `skipped/QUEUE/ID`. Every restore keeps it, as it keeps a revocation, and cancels the batch if that turns up.

Leaving every such id lost was rejected, since it gives up saved batches that nobody has cancelled.

Such an id also had `"lost": true` at once, for a while. An independent test then sent its batch again, as that tells a client to, and a second restore had both proven. That was undone.

**Cost.** One small record for each such cancel. An earlier release ignores it.

**Test.** `a_lost_id_behind_a_waiting_batch_waits_again_only_if_it_was_not_cancelled`, and the case `a_lost_id_keeps_its_cancel_when_its_batch_turns_up`.

## A backup lacked that cancel

The same test saw this in the code, and it then showed on real processes. The disks were lost, and the archive went back to before the cancel. A restore from a backup that was taken after the cancel, and then one from a backup with the batch, had that batch proven.

**Fix.** The item of such an id ends in one more byte, as the head does for a ledger that has had an archive. A restore writes the cancel back, also for a cancelled batch whose body the backup lacks.
A backup that lacks the cancel does not replace a file that has it. A new kind of item was rejected, since `55409c0c` could not read the file. That build passes over the byte, and so still loses the cancel.

**Cost.** One more read for each queue in a backup. **Test.** `a_backup_keeps_the_cancel_of_a_lost_id_and_gives_way_to_none_that_lacks_it`, and the case `a_backup_keeps_the_cancel_of_a_lost_id`.
