# After a restore with `--last-id`, the status's `backlog` could be too low

**Who found it.** An independent check of every promise.

**How it showed.** Under load, 13 of about 1,400 statuses had a `backlog` below `last_accepted` less `last_published`, in each of two runs, though no id was lost. With no restore, none did.

**Cause.** A restored ledger's status showed the smaller of the ledger's open ids and the scheduler's backlog, and read those at different moments (`coordinator/src/api/status.rs`).

**Fix.** The status no longer asks the scheduler. Each open id after the restore's last is a waiting batch, and those up to there are counted by their records.

**Cost.** One more read for each status of a restored ledger, and a second while a batch from before the restore waits.

**Test.** `the_count_of_waiting_batches_goes_by_the_progress_that_it_is_given` asks with a progress that is out of date, as the race did. No test makes the race itself on real processes.
