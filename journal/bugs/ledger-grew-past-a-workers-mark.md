# Workers did not halt a replicated ledger that had gone back and then grown past their marks

**How it showed.** A ledger gave out id 2, and a worker kept the signed mark of it. The ledger went back with all its coordinators, and gave out
id 2 again, and then id 3. Only then was the worker's mark checked. It passed, so two batches had one id, and nothing said so.
A ledger [from before a restore](snapshot-from-before-a-restore.md) passed in the same way, and so did one that was restored with too low a `--last-id`.

**Cause.** [A mark](workers-let-an-old-replicated-ledger-pass.md) was compared with the store only if it had an id that the coordinator had not seen.
That let a worker link while the store did not answer. But a ledger that has grown again has every id of the mark.

**Fix.** Every mark is compared, unless the ledger's restore has skipped all its ids. A mark already holds a revision, whose digest covers every
change before it, so it shows whether the two share a history. Neither pruning nor age gets in the way: the ledger keeps
[each term's last count](old-mark-is-not-compared.md) for ever.

- A worker whose ids the coordinator has seen keeps its link while the store does not answer or is halted. It gets no order and no new mark meanwhile.
- Such marks are compared one at a time, and each only once, so a fleet that dials all at once does not flood the ledger.
- If the ledger's own record of that revision is damaged in every copy, the mark passes with a warning.
- The mark of a restored ledger that has given out ids counts even under another ledger's id, since a restore with no backup changes that.
- The restore is read afresh. By the coordinator's own mark, which may lag, a restore with a slow clock could have been halted though it had skipped every id.

The halt cannot take back ids that were given out while every node that knew was away. Nothing can: such a ledger is just like one that never went further.
So if you put all the machines back from snapshots, [restore the ledger](../../docs/operating/ledger.md#restore) with the right `--last-id` before any client sends a batch.

**Test.** `a_late_worker_halts_a_replicated_ledger_that_has_gone_back_and_grown_past_its_mark`, end to end. In `crates/ledger/tests/rollback.rs`, the three whose names
end in `grown_past_them`, and the two that begin with `signed_last_ids_halt_no_ledger`.
`a_ledger_that_has_gone_back_reuses_no_id_while_all_who_remember_are_away` showed what was left, until [the archive](../etcd-ledger/archive.md) replaced the workers' marks.

**Cost.** Up to six reads for each different mark that a coordinator is shown. No format changes. A trial restore that shares the cluster's credentials
and takes a batch now halts the real ledger if one of its workers moves there, even if the real one has got further. The two cases look the same.

**Found by** reading the code.
