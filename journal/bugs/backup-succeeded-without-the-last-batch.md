# A backup succeeded without the last acknowledged batch

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a cluster was killed, a backup of its archive alone warned, left the last entry out, and exited with 0.

**Cause.** Nothing in the archive attests its last entry.

**Fix.** The backup copies all else, and fails, unless the mirrors that it has heard show that the entry is not confirmed. Copying that entry was rejected, since it may be a fork's loser.

**Cost.** Such a backup must be given the mirrors.

**Test.** `a_backup_fails_if_only_the_mirrors_can_show_that_the_last_batch_is_confirmed`.
