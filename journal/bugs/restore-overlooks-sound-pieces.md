# After faults of both the disks and the archive, a restore can overlook a sound copy, or trust a wrong one

**Found by** the simulator's `--restores`. All three are open.

| What happens | It takes | Cause | Expected failure |
|---|---|---|---|
| A pruned outcome gets 503, though the log has it | Its file in the archive and every second copy are lost, before the log is trimmed | A restore reads the log only back to the last whole state | `a_pruned_outcome_that_has_lost_both_its_files_comes_back_from_the_log` |
| An id shows as lost, though a file in `states/` has it | The disks are lost, and the entry that names that state is damaged or was never written | A restore finds a state only through its entry | `a_restore_reads_a_sound_state_whose_entry_is_damaged` |
| An id gets the proof of another batch than its client was told | A backup is taken between a change's two writes, that change is taken back, and every copy of the id's real batch is then lost | A backup copies the store, and does not ask whether the archive has its last change | `a_backup_brings_back_no_batch_that_was_taken_back` |

**No fix was tried.** The first two need the planner to take sources that may be of a history that was given up: a state with no entry may be that of a leader who lost the slot.
Joining those blindly would make the third kind of fault likelier. The third needs a backup either to wait for the archive, which an operator must be able to do without, or to leave out a last change that the archive lacks.
