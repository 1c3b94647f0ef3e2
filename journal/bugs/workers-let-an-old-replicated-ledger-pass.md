# A replicated ledger that went back with all its coordinators gave out an id again, though its workers knew better

**How it showed.** Two members came back with old disks, and every coordinator with an empty one, as when all three machines are put
back from snapshots. The next batch got id 2, which had been proven already. Every worker had shown a signed mark of that id.

**Cause.** The marks of a replicated ledger named no ledger, so they could be held only against one that had given out no id.
Any other passed them, and then replaced them with its own.

**Fix.** They name their ledger, and hold its revision. One with an id that the coordinator has not seen is compared with that ledger,
as the coordinator's own mark is. Another ledger's mark still halts no ledger in use, unless it is [from a later restore](snapshot-from-before-a-restore.md) or [an older ledger](late-worker-let-a-new-ledger-pass.md).

Such a mark does not show a later change that gave out no id. [Every mark is now compared](ledger-grew-past-a-workers-mark.md), since the ledger may have grown past it.

**Test.** `workers_halt_a_replicated_ledger_that_has_gone_back_with_all_its_coordinators`, end to end, and
`signed_last_ids_halt_a_ledger_in_use_that_has_gone_back_and_no_other`, in `crates/ledger/tests/rollback.rs`.

**Cost.** A mark is about 50 bytes longer, and after a restore also has that restore's ids. It is sent no more often.
