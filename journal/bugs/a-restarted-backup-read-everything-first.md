# A restarted backup read the whole ledger first

**Who found it.** An independent test of the cluster after years of service.

**How it showed.** With 500,000 batches and a bucket 30 ms away, `backup --follow` was 47 s behind after a restart. That was in proportion to the age.

**Cause.** Its first round compared every pack with the ledger's, and any error began that again.

**Fix.** Each round goes by names. Beside the rounds, the process reads the backup's old packs once, eight in each second, and mends them. While it cannot mend one, each round fails.
A backup without `--follow` first takes the new entries, and then reads the backup alone.

**Cost.** A follower calls the backup whole before it has read all of it. That reading takes a week at ten years of sixteen queues.

**Test.** `a_restarted_backup_follows_at_once_and_then_mends_its_old_packs_or_says_that_it_cannot`.
