# A coordinator could name a ledger that never existed

**How it showed.** By reading, and then in a test. A restore with no backup ended while a coordinator was reading the ledger's identity. It got the old
ledger's id with the new one's restore, and would have kept that. Workers rank such a ledger first, so they would have served only that coordinator.

**Cause.** The id and the restore are under two keys, which took two reads.

**Fix.** The restore is read before the id and after it. If the two differ, the ledger counts as unavailable, and the coordinator asks again.

**Test.** `no_identity_has_the_id_from_before_a_restore_and_the_epoch_from_after_it`, in `crates/ledger/tests/pauses.rs`.

**Cost.** One more read, when a coordinator starts, begins to lead an empty ledger, or regains contact.

**Found by** reading the code.
