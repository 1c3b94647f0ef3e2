# Three fixes of restores and of the archive each left a case open

An independent test of those fixes found these. All three are fixed: [the first](second-restore-stranded-the-workers.md) has a page of its own, and the others follow.

| How it shows | Cause, from the code | Likely cure |
|---|---|---|
| A bucket answers 500 for twelve old entries, and each term ends within seconds | After two failed audits the leader writes a new state, and first reads the history, which fails after eight unreadable entries (`archive/history.rs`) | Write the state past those entries, if the log's end is sound |
| `GET` calls a lost id `accepted`, a repeated `PUT` gets 410, and a second restore gets the id proven. A client that sent the batch again has it proven twice | The 410 does not wait for the id's turn (`coordinator/src/api/repeat.rs`) | Answer 503 until the id has its outcome |

That test also found that the manual's step to rename a folder of second copies named a folder that did not yet exist. The step is rewritten.

## Unreadable old entries

**Cause.** A reading of the log gave up after nine failures in a row, since a whole archive that fails must not hold a catch-up for minutes. The new state that mends such a log needs that reading, so each term ended.
The first fix only kept the term until its first upload, and its test stopped there.

**Fix.** After nine failures, the reading fetches a later entry again. If that works, only those objects fail, and the reading goes on (`archive/history.rs`). So the new state also has whatever the store has lost of the entries before them.
Stopping at the run would have been quicker, but would have dropped those.

**Cost.** Changes wait while the leader reads past the run, once.

**Tests.** `a_term_outlasts_a_long_run_of_unreadable_entries_and_keeps_what_lies_before_them`. On real processes, `a_new_leader_saves_though_many_old_entries_cannot_be_read` and `old_entries_that_give_500_end_no_term` now save again after the new state, in the same term.

## A 410 before the id's turn

**Fix.** A `PUT` that names a lost id gets 503 while an earlier batch waits, and 410 once the id shows as lost (`GivenId::answer`). The leader and the standbys share that rule.
An answer of 202, to match the `accepted` of a `GET`, was rejected: nothing is saved, and the body may be another.

**The same elsewhere.** A cancel of such an id still gets 410 at once, which stays true, since [it leaves a trace](cancel-of-a-lost-id-left-no-trace.md) that stops a later proof.

**Cost.** A client that repeats a lost id waits for the batches before it. **Test.** `a_put_calls_no_id_lost_that_is_then_proven`.
