# A late backup gave back only some of what it had

**Who found it.** Independent tests of the operator's tools, and of a record of clients' requests.

**How it showed.** Proofs stayed lost if the kept log had filled their slots with other entries. A late cancel did not keep its batch from a proof. A key that had been used again stayed with its first, lost id. A proof's verifying key vanished with an unused set of keys. A backup whose end only the archive had was said to show a loss.

**Cause.** Entries counted as abandoned by their positions alone, and were copied into slots that might be taken. Cancels were not salvaged, and the tests for a key that is known were too wide.

**Fix.** An entry is abandoned if its hash is not on the chain. Such entries are set aside in every copy, under names that their bytes decide, and the leader searches all that is set aside. Cancels return, a lost batch's key moves to its later batch, and only a used set keeps a verifying key. A backup's end is judged as any other evidence is.

**Cost.** Each copy holds the abandoned entries, where only the archive did.

**Test.** `a_late_backups_proofs_return_from_slots_and_packs_that_the_log_has_filled`, `a_late_backups_cancel_keeps_a_waiting_batch_from_its_proof`, `a_key_that_was_used_again_returns_with_its_second_batch`, `the_key_of_a_proof_that_was_found_outlasts_the_removal_of_its_set`, and `a_late_backup_whose_end_only_the_archive_has_shows_no_loss`.
