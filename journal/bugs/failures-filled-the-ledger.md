# One queue's failed batches filled a pruned ledger for good

**How it showed.** A sequencer replayed its last batch again and again, and each failed. The members came to have as many entries as fit in their memory.
From then on every queue got 503, whatever its `--keep-outcomes`.

**Cause.** Nothing after a chain's last proof is pruned. Only a new proof lets pruning go on, and no batch was taken. The
[batches that are taken after a restore](pruning-made-no-room.md) could be used up by failures in the same way.

**Fix.** While its chain holds its pruning up, a queue takes a batch that the chain admits, even if the ledger is crowded. Such a batch may fail too, so each term takes only 1,000.

**With an archive,** pruning deletes nothing, so the leader's sweep prunes whatever is more than 4,096 ids beyond those that the queue keeps. Sixteen such queues take about a quarter of a default member's entries.
The test is `a_long_run_of_failures_leaves_for_the_archive_with_the_proof_before_it`.

**With no archive,** the other queues [go on if they cannot grow](idle-queue-keeps-a-restored-ledger-full.md): `one_queues_failures_crowd_out_no_other_queue`. Pruning the failures would break the promise that all outcomes
since the last proof are kept.

**Test.** `a_ledger_that_is_crowded_by_failures_takes_the_batch_that_lets_pruning_pass_them` and the one after it, in `crates/ledger/tests/pruning.rs`.

**Cost.** A member may pass its `--memory-mib` by 1,000 outcomes, for each such queue and term.
