# A disk that was given as `--from` lost its last batch

**Who found it.** An independent test of the ledger's halts.

**How it showed.** Every coordinator died just after a 202, and one disk survived. A restore from that disk dropped the batch, and asked nothing.

**Cause.** Each `--from` was read as a backup, which holds only attested entries. So nothing seemed to hold the last one.

**Fix.** A `--from` with a `mirror-number` counts as that mirror, and one with neither that nor a `backup-end` as an archive.

**Cost.** Two more reads for each `--from`.

**Test.** `a_copy_that_is_given_as_a_backup_keeps_its_last_batch_as_it_would_in_its_place`.
