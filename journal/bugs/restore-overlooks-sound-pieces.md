# After faults of both the disks and the archive, a restore can overlook a sound copy, or trust a wrong one

**Found by** the simulator's `--restores`. All three are open.

| What happens | It takes | Cause | Expected failure |
|---|---|---|---|
| A pruned outcome gets 503, though the log has it | Its file in the archive and every second copy are lost, before the log is trimmed | A restore reads the log only back to the last whole state | `a_pruned_outcome_that_has_lost_both_its_files_comes_back_from_the_log` |
| An id shows as lost, though a file in `states/` has it | The disks are lost, and the entry that names that state is damaged or was never written | A restore finds a state only through its entry | `a_restore_reads_a_sound_state_whose_entry_is_damaged` |
| An id gets the proof of another batch than its client was told | A backup is taken between a change's two writes, that change is taken back, and every copy of the id's real batch is then lost | A backup copies the store, and does not ask whether the archive has its last change | `a_backup_brings_back_no_batch_that_was_taken_back` |

**No fix was tried.** The first two need the planner to take sources that may be of a history that was given up: a state with no entry may be that of a leader who lost the slot.
Joining those blindly would make the third kind of fault likelier. The third needs a backup either to wait for the archive, which an operator must be able to do without, or to leave out a last change that the archive lacks.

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

**Cost.** Two reads of the archive, and a backup that fails after a leader has died in a save, until the next leads.

**Tests.** `a_backup_brings_back_no_batch_that_was_taken_back` now puts the archive back before the backup, and lets the backup see it. Before, the archive had the batch while the backup ran, as it has a confirmed one.
`a_backup_that_cannot_read_the_archive_brings_back_no_batch_that_was_taken_back` is the expected failure for the rest.
