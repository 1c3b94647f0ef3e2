# `rewind` waited only 20 s for the last batch

**Who found it.** An independent test of the clients.

**How it showed.** It undid a batch that was then proven, and the next batch failed.

**Cause.** It took the end of one long poll for the outcome.

**Fix.** It waits until the outcome is listed, and until no later batch has come.

**Cost.** None.

**Test.** `a_rewind_waits_for_a_batch_that_outlasts_its_long_polls`.
