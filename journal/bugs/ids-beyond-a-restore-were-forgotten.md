# Ids beyond a restore's `--last-id` were forgotten

**Who found it.** An independent test of the operator's tools.

**How it showed.** A restore got too low an id. A mirror with later ids halted the ledger only until its next restart. An archive or a late backup with such ids halted nothing.

**Cause.** Nothing read a copy below the era in its label. The search for lost proofs met the later ids, and passed over them.

**Fix.** The leader's search, `restore --from` and the status sum up the ids in all abandoned entries, and hold those against the last restore as [evidence](../evidence.md). A search begins at once when a mirror or an old archive returns.

**Cost.** A mirror that returns with a batch that was never acknowledged halts the ledger too, if the restore has not skipped that id. Nothing tells that batch from an acknowledged one. A leader of a restored ledger reads the abandoned packs once more at each takeover.

**Test.** `ids_beyond_a_restore_halt_the_ledger_from_any_copy_until_the_next_restore`.
