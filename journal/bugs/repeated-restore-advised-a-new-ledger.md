# The repeat of a restore that had ended advised a new ledger

**How it showed.** A restore was killed after its last write, before it had printed anything. Run again, it said "this ledger is in use; restore to a new one".
To obey that would have dropped any batch that the restored ledger had taken meanwhile.

**Cause.** Every ledger that was neither empty nor halted got that one answer.

**Fix.** If the ledger's last restore had the same last ids, the error says that it has ended, and that nothing is left to do. It stays an error, since the ledger
does not record which file it came from, and this run's may be another.

**Test.** `a_restore_that_has_ended_is_known_by_its_last_ids`, in `crates/ledger/tests/rollback.rs`, and `a_restored_ledger_keeps_its_proofs_and_uses_no_id_twice`, end to end.

**Cost.** None.
