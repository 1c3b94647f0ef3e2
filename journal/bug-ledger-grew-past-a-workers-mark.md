# Workers do not halt a replicated ledger that has gone back and then grown past their marks

**This is still open.**

**How it showed.** A ledger gave out id 2, and a worker kept the signed mark of it. The ledger went back with all its coordinators, and gave out
id 2 again, and then id 3. Only then was the worker's mark checked. It passed, so two batches had one id, and nothing said so.
A ledger [from before a restore](bug-snapshot-from-before-a-restore.md) passes in the same way. We have shown both in the ledger's tests, and not on real processes.

**Cause.** `MarkSigner::check_last_ids` compares [a mark of the same ledger](bug-workers-let-an-old-replicated-ledger-pass.md) with the store only if it has an id that the
coordinator has not seen. That lets a worker link while the store does not answer. But a ledger that has grown again has every id of the mark,
so its revision and its restore are never compared with the mark's. It is enough that the ledger reaches the mark's last id.

**Fix.** None yet, and none was tried. Every mark could be compared with the store, after the worker has linked if the store does not answer. That
would halt the ledger, but could not take back the ids that were given out while every worker that knew was away.

Until then, if you put all the machines back from snapshots, [restore the ledger](../docs/ledger.md#backup-and-restore) with the right `--last-id` before any client sends a batch.

**Test.** `signed_last_ids_halt_a_ledger_that_has_gone_back_and_grown_past_them` and `signed_last_ids_halt_a_ledger_from_before_a_restore_that_has_grown_past_them`,
in `crates/ledger/tests/rollback.rs`. Both are expected to fail.

**Found by** the developers, by reading.
