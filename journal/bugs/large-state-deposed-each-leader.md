# A large ledger got no leader while its archive needed a whole state

**Who found it.** An independent test of the core.

**How it showed.** A replicated ledger with 250 MB of outcomes gained its first archive. Every upload got 503 for the two minutes that were watched, through 19 terms. One coordinator alone served within 9 s.

**Cause.** A new leader sent its heartbeats from the task that plans, hashes and encodes the archive's state. That work took longer than a standby waits, so each leader was deposed before it had finished.
The first terms also timed out while they read eight pages of large outcomes at once.

**Fix.** The heartbeats have their own task from the bid on. Planning a recovery, and encoding a state or a checkpoint, first hand their thread's other tasks to another thread (`ledger/src/computing.rs`). Heavy pages are read one at a time.

**Cost.** None for a save. A ledger with outcomes of over 16 KiB takes more round trips to read in bulk.

**Test.** `a_winner_beats_while_it_computes`, in `ledger/tests/elections.rs`. With the fix, three coordinators took a state of 480 MB to the archive, and served after 17 s. That case takes many minutes and 3 GB, so CI does not run it, and nothing else tests the heavy pages.
