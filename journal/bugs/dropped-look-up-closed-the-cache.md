# A client that hung up left the leader without a cache

**Found by** an independent test of the ledger.

**How it showed.** A look-up found damage, and its client hung up while the file was being deleted. Every upload then got 503, and nothing built the cache again.

**Cause.** The database went before a wait, and the record of what it covers went after that wait.

**Fix.** Both go under one lock, before the wait. A fill also checks under that lock that its database is still the current one.

**Test.** `a_caller_that_is_dropped_while_the_cache_is_thrown_away_leaves_it_uncovered`.

**Cost.** None.
