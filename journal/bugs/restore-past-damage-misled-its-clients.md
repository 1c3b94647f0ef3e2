# A restore past a damaged entry misled its clients and its operator

**Who found it.** An independent test of [the planner](../etcd-ledger/recovery.md).

**How it showed.** A batch whose outcome was lost said "submit it again", but its repeat got the lost id back, and saved nothing. A backup held that batch, which the command denied.
If the entry had held an idempotency key or a cancel, the command said nothing at all.

**Cause.** The union kept the key of a batch that it gave up. The command reported only placeholders.

**Fix.** A lost id's key is forgotten, as the documents say. The command names the damaged entry, and what it may have held.
If some source has the body, [the batch is proven again](lost-outcome-was-not-proven-again.md) instead.

**Cost.** None.

**Test.** `a_batch_that_shows_as_lost_is_saved_when_it_is_sent_again`.
