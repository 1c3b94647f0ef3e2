# A ledger that was full by its entries could stay full, however it was pruned

**How it showed.** Every upload got 503, with the advice to prune. That changed nothing, and only a higher `--memory-mib` helped.

| When | Cause | Fix |
|---|---|---|
| after a restore with a high `--last-id` | Each skipped id is an entry. Pruning waits for new outcomes to follow them, and for a new proof of the chain, but no batch was taken. | A queue that keeps N outcomes, and had more ids at the restore, takes N + 1,000 batches after it all the same. |
| with more idempotency keys than fit, as an old ledger may have | Packing stops while the ledger is full, since it needs a few bytes. But only packing makes the keys fewer. | Being *crowded* with entries is told apart from lacking bytes, and does not stop packing. |
| with `--memory-mib` under 286 | The 30,000 latest revisions counted, and nothing prunes those. | They belong to the first 256 MiB, and do not count. |

A guard's report keeps its format: the lowest bit of its quota says that it is crowded.

| Other fix | Trouble |
|---|---|
| Exempt every queue that is pruned | one whose pruning is held up by an old chain would grow for ever |
| Prune the skipped ids first | only the oldest can go, so real outcomes would go with them |

**Test.** `a_crowded_ledger_takes_the_batches_that_let_pruning_pass_a_restore_and_no_others` and the one after it, in `crates/ledger/tests/pruning.rs`.
`revisions_do_not_fill_a_members_memory`, in `guard/src/scrub.rs`.

**Cost.** After such a restore a member may pass its `--memory-mib`, by up to N + 1,000 outcomes for each queue. A queue that is not pruned is refused until the others have made room.

**Found by** testing the fix for [kept outcomes that outgrew the memory](kept-outcomes-outgrew-the-memory.md).
