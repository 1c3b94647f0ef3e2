# The benchmark's `node stop` left the workers' marks

**How it showed.** By reading. After `node stop` had wiped the ledger, the workers still remembered its ids, which would halt the next one.

**Cause.** The script was older than the workers' marks, and nothing ran it in the tests.

**Fix.** It deletes them with the ledger, and leaves the keys.

**Test.** `a_benchmarks_stop_leaves_the_keys_and_nothing_that_would_halt_the_next_ledger` runs it on the disks of real nodes, and then starts those again.

**Cost.** None.

**Found by** reading the code.
