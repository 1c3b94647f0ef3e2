# After faults of both the disks and the archive, a restore can overlook a sound copy, or trust a wrong one

**Found by** the simulator's `--restores`. Each is now fixed wherever a piece can be shown to be of this history, and open elsewhere.

| What happens | It takes | Cause | Test |
|---|---|---|---|
| A pruned outcome gets 503, though the log has it | Its file in the archive and every second copy are lost, before the log is trimmed | A restore reads the log only back to the last whole state | `a_pruned_outcome_that_has_lost_both_its_files_comes_back_from_the_log` |
| An id shows as lost, though a file in `states/` has it | The disks are lost, and the entry that names that state is damaged or was never written | A restore finds a state only through its entry | `a_restore_reads_a_sound_state_whose_entry_is_damaged` |
| An id gets the proof of another batch than its client was told | A backup is taken between a change's two writes, that change is taken back, and every copy of the id's real batch is then lost | A backup copies the store, and does not ask whether the archive has its last change | `a_backup_brings_back_no_batch_that_was_taken_back` |

A lost outcome is less bad than a wrong one. So no piece is joined blindly: a state with no entry may be that of a leader who lost its slot.

## A pruned outcome in the old log

When the scrub finds that a segment has no sound copy, it reads all the entries, states and checkpoints that are not yet trimmed (`archive/salvage.rs`). It takes outcomes only from those whose revisions the store has come through,
and takes no placeholder and no outcome in doubt. That costs one reading of the log for each survey, and only while a segment is lost.
The test is `an_outcome_that_has_lost_both_its_files_comes_back_from_the_log_but_not_from_another_history`.

**Still open:** a restore begins the revisions again, so the store vouches for no piece from before it. Three of 4,000 seeds of the simulator still ended so, against four before, each after a restore.
The expected failure was a search of 5,000 seeds, which came to find none as the seeds' courses changed. It now sets that case up directly.
Trusting such pieces on their place in the log alone was not tried.

## A state with no entry

| The log | The state counts |
|---|---|
| has a sound next entry, which follows on from the state's revision | wholly, and with no operator (`archive/history.rs`) |
| has no later sound entry, and the state has come through the last one | in a restore, unless it disagrees with another source (`recovery/unnamed.rs`) |

In the second case the state's last change may be one that was taken back. So a queue's last batch is left out if it waits, and a waiting batch's cancel is in doubt. Leaving cancels out was tried, and an independent test then got a cancelled batch proven.
Keeping that batch's id was tried, and skipped one id too many, since its body then counted as a further batch's.

**Still open:** that last batch may have been confirmed (`a_restore_takes_the_last_batch_of_a_state_whose_entry_is_damaged`). `a_state_that_lost_its_slot_gives_no_id_its_batch` is the other history, with the same files.
A restored ledger's first state is passed over too if no entry follows it, since it may be a trial's.

## A batch that was taken back

Only the store's last change can be taken back, and only while the archive lacks it. A backup that ends in a waiting batch now looks for that change's entry (`backup/unconfirmed.rs`).
If a leader has not written it within 6 s, the backup goes to `FILE.unconfirmed`, and the command fails and says why. The archive then has all that clients were told, so nothing is at risk meanwhile.

| Rejected | Why |
|---|---|
| Leave the batch out | An archive that has lost its last entry looks the same. The backup would then lack a confirmed batch, whose only copy is on the disks |
| Have the restore distrust a backup's last batch | It would lose a confirmed batch in nearly every restore from a busy ledger's backup |
| Have the leader note in the store that the archive has the change | A leader that dies before that note leaves the same doubt, and each change would take another write |
| Fail whenever the archive cannot be read | An outage of the archive is when a backup is needed most |

**Still open:** a backup that cannot read the archive. The store is the same whether its leader died just before or just after it wrote the entry and told the client. So the backup keeps the batch.

**Cost.** Two reads of the archive, and a backup that fails after a leader has died in a save, until the next leads. Backups also fail while an archive that can be read refuses that batch's entry.

**Tests.** `a_backup_brings_back_no_batch_that_was_taken_back` now puts the archive back before the backup, and lets the backup see it. Before, the archive had the batch while the backup ran, as it has a confirmed one.
`a_backup_that_cannot_read_the_archive_brings_back_no_batch_that_was_taken_back` is the expected failure for the rest.
