# After a restore, the ids that an idle queue skipped keep the ledger full for the others

With an archive, [the rule for a long run of failures](failures-filled-the-ledger.md) moves all but 4,096 skipped ids there:
`the_ids_that_a_restore_skipped_in_an_idle_queue_leave_for_the_archive_unless_all_are_kept`.

**How it showed.** Two queues with `--keep-outcomes 10` were restored, to members with `--memory-mib 258`. One was given a `--last-id` that was 3,000 too high, and sent
nothing. The other got 503, "the ledger is full", until the first had taken ten batches.

**Cause.** Each skipped id takes an entry, which is pruned only once enough real outcomes of its own queue follow it. But the entries of all the queues count against one limit.

**Fix.** While one queue's pruning is held up, a crowded ledger with no archive takes the batches of every queue that can come to hold at most 1,000 more outcomes (`term/crowding.rs`).
A queue that keeps far more is still refused, since the ledger has no room for those. To prune the skipped ids sooner would delete the real outcomes before them, which [must stay](skipped-ids-pruned-real-outcomes.md).

**An attempt, which was dropped.** While any queue had a restore's ids yet to pass, a crowded ledger took the batches of every queue that is pruned, unless its chain held that up.
The test below then got its room, and the other tests of crowding passed. But an idle queue never passes its ids, so the bound on a member's memory was gone: a queue that
keeps a million outcomes took a crowded store from 3,016 entries to 12,016, and still had room. A member that runs out of memory stops every queue, which is worse than a 503.

**Cost.** A member may pass its `--memory-mib` by 1,000 outcomes for each queue, and by the idempotency keys of that time, which take 80 bytes each.

**Test.** `the_ids_that_a_restore_skipped_in_an_idle_queue_crowd_out_no_other` and `a_crowded_ledger_lets_no_queue_grow_beside_anothers_failures`, in `crates/ledger/tests/pruning.rs`.
