# A mirror with another history's packs passed for whole

**Who found it.** An independent test of the leads that others had left.

**How it showed.** A mirror returned after a restore with the packs of the history that was given up. The status and `mend` succeeded, and a later loss of the archive lost the old outcomes.

**Cause.** Older packs were compared only by their names.

**Fix.** The packs from before the last restore are compared by their hashes: by the status, by `mend` and `mirrors`, and by each tender once. A rival is set aside, and so gives its proofs back.

**Cost.** After a restore, each start reads the indexes from before that restore once, beside the service.

**Test.** `a_mirror_with_another_historys_packs_gets_the_logs_own_and_gives_its_proofs_back`.
