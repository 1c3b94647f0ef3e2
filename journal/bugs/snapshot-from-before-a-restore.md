# Workers did not halt a replicated ledger that had gone back to before a restore

**How it showed.** A ledger was restored to new members, and published the ids 3 to 5. All three machines were then booted from snapshots that were older than
the restore. The workers had marks of id 5, but id 3 was given out again, and got a second proof.

**Cause.** A worker's mark from a later restore [was ignored](workers-let-an-old-replicated-ledger-pass.md), since that restore might have been only a trial.

**Fix.** It is ignored only if the restored ledger had given out no id. Until it has, a worker keeps the mark that it had before, which halts an old copy in the usual way.

**Test.** `signed_last_ids_halt_a_ledger_from_before_a_restore_that_has_given_out_ids` and `a_restored_ledger_replaces_no_signed_last_ids_until_it_has_given_out_an_id`,
in `crates/ledger/tests/rollback.rs`.

**Cost.** A trial that shares the cluster's credentials, takes batches and gets to a higher id halts the real ledger if one of its workers moves there. The two cases look the same.
docs/operating/ledger.md already says to give a trial credentials of its own.
