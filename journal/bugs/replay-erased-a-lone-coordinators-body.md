# A replay erased a lone coordinator's only sound copy of a body

**Who found it.** An independent test of the operator's tools, from the code. It then showed on real processes.

**How it showed.** A batch waited, `ledger.redb` was lost, and so was the archive's copy of the body. The replay deleted the sound file in `bodies/`. The batch then waited for its client to send it again, and failed if none did.

**Cause.** A replay into an empty store first erases all contents, and an embedded store counts the files of bodies among those. Only the lost file had named them.

**Fix.** If the archive lacks a waiting body, an embedded store is searched for chunks that match the body's digest. If it has them, the store is rewritten in place, so a replay that is cut short still has the files.
The search tries every upload of the queue, since an earlier replay may have given the body another name than the archive knows. The body is then copied, so two batches with the same bytes share no file.

**The same elsewhere.** A restore with `--last-id` erased nothing, but named no such file, so its first leader swept them. It now makes the same search. A ledger member [keeps its files under their old names](disk-that-was-put-back-gave-no-body.md).

**Cost.** A lone coordinator's replay reads each waiting body from the archive twice. No file holds a seed, so a batch whose seed the archive has lost too still gets a new one, or after a restore shows as lost.

**Test.** `a_lone_coordinators_file_of_a_body_outlasts_its_records_and_a_recovery_that_is_cut_short`, and the case `a_replay_keeps_a_lone_coordinators_only_sound_copy_of_a_body`.

## Two faults of that fix

A second independent test found both.

A restore took the body of a batch whose seed was lost. So it named no loss, the first leader published the batch as lost at once, and a backup that had the seed came too late. A restore now takes such a file only if the seed is known.
The test is `a_restored_batch_with_a_file_of_its_body_but_no_seed_waits_for_a_backup`.

The manual no longer moved `bodies/` aside, and one unreadable file there stops the replay. That is right, since the file may be an only copy. The error now names the file, and the manual says to move it aside. That has no test.
