# Many skipped ids behind a waiting batch ended term after term

**Who found it.** An independent test of the core.

**How it showed.** A restore skipped 200,000 ids while a batch waited. Each new leader was replaced as one that cannot save.

**Cause.** A term begins by checking that each of those ids has its placeholder. It read them one page at a time, and noted no progress, so it passed for hung.

**Fix.** The check uses the bulk read, which asks for several pages at once, and counts each as progress.

**Cost.** The placeholders are in memory together for a moment.

**Test.** `a_leader_that_reads_many_skipped_ids_behind_a_waiting_batch_is_not_taken_for_hung`.

## A lead that is not settled

An independent test later saw a minute of 503 after a restore that skipped 150,000 ids behind a waiting batch, with three members. One more run, on 32 cores with a load of 500 to 770, gave 503 for all 205 s that were watched.
The restore itself took 197 s there. Two terms ended because the members gave no answer in 5 s. Both machines were starved, and no control has been run, so neither shows a bug or rules one out.
