# Keys that were added again did not keep their chain's last proof until the switch

**How it showed.** Under `--keep-outcomes 2`, a queue proved one batch of payments, changed to another circuit, and removed its first keys. To go back, those were added
again, while that proof was still there. Three more batches of the other circuit then pruned it, though the last proof of each chain whose keys are in service must stay.

**Cause.** The scheduler and the ledger spared only the chains of the sets that take batches. A set that is added takes none before the switch.

**Fix.** Both spare the chains of all the sets in service. So does the simulator's check of pruning.

**Test.** `keys_that_are_added_again_keep_their_last_proof_before_the_switch`, in `crates/ledger/tests/queues.rs`.

**Cost.** Such a set holds its queue's pruning up from the moment that it is added, as it did from the switch, until its chain has a new proof or the set is removed.

**Found by** reading the code.
