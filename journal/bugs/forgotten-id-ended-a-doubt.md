# A standby said that a request had saved nothing, though that request had saved the batch

**Who found it.** An independent test of the core.

**How it showed.** With no archive, a standby passed a `PUT` on. The leader saved it and died, and its answer was lost. The standby was paused until the batch was proven and pruned, and then answered 410, "this request saved nothing".

**Cause.** Any refusal but 503 from a later term ended the standby's doubt. A 410 says only that the ledger no longer knows which batch had the id. An id that a restore has lost gets the same answer.

**Fix.** A 410 ends no doubt, so the standby closes the connection with no answer. The client's next request gets the 410, and it is true of that request.

**Cost.** Such an upload waits for up to 15 s more.

**Test.** `only_a_later_term_that_knows_the_ids_batch_ends_a_doubt_with_a_refusal`.
