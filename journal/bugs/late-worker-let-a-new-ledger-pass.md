# A worker that came late did not halt a replicated ledger that had been made in the place of its own

**How it showed.** A ledger with three ids was lost with its coordinator, and `init` was run in place of `restore`. A new worker let id 1 be given out again.
Then the old worker returned with its mark. Nothing halted, and the ids 2 and 3 were given out again too.

**Cause.** Another ledger's mark was held only against a replicated ledger that had given out no id.

**Fix.** The mark of an older ledger halts one that has not skipped its ids, in use or not, as it already did an embedded one. A newer ledger's still does not.

**Test.** `signed_last_ids_halt_a_new_ledger_that_has_begun_to_give_them_out_again`, in `crates/ledger/tests/rollback.rs`.
`signed_last_ids_halt_a_ledger_in_use_that_has_gone_back_and_no_other` had asked for the opposite. Its other ledger is now the older one.

**Cost.** A worker that moves from an older cluster with the same credentials and keys halts the newer one, unless its marks are disowned or deleted.
