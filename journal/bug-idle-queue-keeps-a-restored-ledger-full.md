# After a restore, the ids that an idle queue skipped keep the ledger full for the others

**This is still open.**

**How it showed.** Two queues with `--keep-outcomes 10` were restored, to members with `--memory-mib 258`. One was given a `--last-id` that was 3,000 too high, and sent
nothing. The other got 503, "the ledger is full", until the first had taken ten batches.

**Cause.** Each skipped id takes an entry, which is pruned only once enough real outcomes of its own queue follow it. But the entries of all the queues count against one limit.

**Fix.** None yet, and none was tried. To prune them sooner would delete the real outcomes before them, which [must stay](bug-skipped-ids-pruned-real-outcomes.md). To let the other queues
pass the limit would break the bound on a member's memory. A restore could keep only the runs of skipped ids, with no entry for each. That changes every read of outcomes, the backup and the census.

**Test.** `the_ids_that_a_restore_skipped_in_an_idle_queue_crowd_out_no_other`, in `crates/ledger/tests/pruning.rs`, is expected to fail.

**Found by** a tester of the cluster.
