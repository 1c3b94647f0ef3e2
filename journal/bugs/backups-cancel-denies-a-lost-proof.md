# A backup's cancel denies a proof that a lost ledger published

**Who found it.** The simulator, with `--restores`, in one seed of 4,000. It has not been run on real processes.

**How it shows.** The disks and the archive both lose a cancel. The restore is not given the backup that has it, and the batch is proven. Then both places lose all trace of that restored ledger, and a second restore is given the backup.
The batch then shows as cancelled, with no `lost`, though a client has its proof.

**Cause.** A restore takes a backup's confirmed cancel for final. Its sources are the same as if the first restore had never been.

**Not fixed.** The only cure seen is to put every such cancel in doubt. Each batch that was cancelled just before a backup would then show as lost, which tells its client to send it again, after every ordinary restore. That was rejected as the worse answer.

**Test.** The expected failure `a_cancel_that_only_a_backup_has_denies_no_proof_of_a_ledger_that_was_lost`.
