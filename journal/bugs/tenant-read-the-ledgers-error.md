# A queue's token read the ledger's error

**Found by** an independent test of the clients' paths.

**How it showed.** With a read-only archive, a tenant's status had the archive's own words.

**Cause.** The leader added its obstacle to each queue's problems, for every caller.

**Fix.** A token with a scope is told only that the leader cannot save batches.

**Test.** `a_queues_token_is_not_told_what_is_wrong_with_the_archive`, end to end.

**Cost.** None.
