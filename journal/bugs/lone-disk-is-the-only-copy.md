# A lone coordinator's batches are lost with its disk

**[The archive](../etcd-ledger/archive.md) has since fixed this,** except with `--no-archive`.

**How it showed.** A lone coordinator came back with an old disk. It gave out no id again, but it halted, and its last batches were gone.

**Cause.** An embedded ledger has one copy. Workers keep only [the mark](lone-coordinator-reuses-ids.md), which shows that something is missing.

**Fix.** None is possible without a second copy of every batch, which is what a replicated ledger has. Nor can a coordinator that
[no worker reaches](workers-forget-a-lone-coordinators-mark.md) tell an old disk from its latest.

**Test.** `a_lone_coordinator_with_a_new_disk_still_has_its_batches`, in `end_to_end/separate_ledgers.rs`, was expected to fail until then.

**Cost.** None.
