# Many skipped ids behind a waiting batch ended term after term

**Who found it.** An independent test of the core.

**How it showed.** A restore skipped 200,000 ids while a batch waited. Each new leader was replaced as one that cannot save.

**Cause.** A term begins by checking that each of those ids has its placeholder. It read them one page at a time, and noted no progress, so it passed for hung.

**Fix.** The check uses the bulk read, which asks for several pages at once, and counts each as progress.

**Cost.** The placeholders are in memory together for a moment.

**Test.** `a_leader_that_reads_many_skipped_ids_behind_a_waiting_batch_is_not_taken_for_hung`.
