# A halted ledger gave an id for a repeated upload

**How it showed.** `Ledger::find` answered from a ledger that had gone back. A coordinator acknowledges a repeated idempotency key on its word alone,
where it promises 503. The restore that follows may take that batch away.

**Cause.** It read the key with no check for a rollback.

**Fix.** A key that is found counts only once the ledger has passed that check.

**Test.** `a_halted_ledger_gives_no_id_for_a_repeated_idempotency_key`, in the ledger's `rollback.rs`.

**Cost.** One more read for each repeated upload. A first upload has none.

**Found by** reading the code.
