# After a restore, the ids that an idle queue skipped keep the ledger full for the others

**This is still open for a ledger with no archive.** With one, [the rule for a long run of failures](failures-filled-the-ledger.md) moves all but 4,096 skipped ids there:
`the_ids_that_a_restore_skipped_in_an_idle_queue_leave_for_the_archive_unless_all_are_kept`.

**How it showed.** Two queues with `--keep-outcomes 10` were restored, to members with `--memory-mib 258`. One was given a `--last-id` that was 3,000 too high, and sent
nothing. The other got 503, "the ledger is full", until the first had taken ten batches.

**Cause.** Each skipped id takes an entry, which is pruned only once enough real outcomes of its own queue follow it. But the entries of all the queues count against one limit.

**Fix.** None yet. To prune them sooner would delete the real outcomes before them, which [must stay](skipped-ids-pruned-real-outcomes.md).

**An attempt, which was dropped.** While any queue had a restore's ids yet to pass, a crowded ledger took the batches of every queue that is pruned, unless its chain held that up.
The test below then got its room, and the other tests of crowding passed. But an idle queue never passes its ids, so the bound on a member's memory was gone: a queue that
keeps a million outcomes took a crowded store from 3,016 entries to 12,016, and still had room. A member that runs out of memory stops every queue, which is worse than a 503.
A narrower rule, for queues that already hold all the outcomes that they keep, would leave the others refused, and their packs of idempotency keys would still grow. That was not built.

So a cure must delete the entries. A restore could keep only the runs of skipped ids, with no entry for each. That changes every read of outcomes, the backup and the census,
and it is a new format: today a missing outcome is damage.

**Test.** `the_ids_that_a_restore_skipped_in_an_idle_queue_crowd_out_no_other`, in `crates/ledger/tests/pruning.rs`, is expected to fail.
