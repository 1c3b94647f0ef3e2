# On a disk that another program had filled, the status said only to wait

**How it showed.** An embedded ledger's outcomes did not fit, so its backlog stood still. The message said to wait for the backlog to drain, and
to free space only if there was none. Nothing else was wrong: outcomes could be read, uploads got 503, and every saved batch was proven once there was room.

**Cause.** The [room that is kept for outcomes](full-ledger-strands-batches.md) is kept only from the ledger's own batches.

**Fix.** The message says to free space if the backlog does not drain.

**Test.** `saved_batches_outlast_a_disk_that_another_program_fills_and_the_status_says_what_frees_them`, end to end.

**Cost.** None.
