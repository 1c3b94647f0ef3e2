# A chained `POST` got 409 while the batch before it waited out a 429

**Who found it.** An independent test of [the rule for chained `POST`s](../overtaking-posts.md), before any release had it.

**How it showed.** Several batches of a chain got 429 behind a slow upload. After that upload was saved, a batch that was repeated sooner than its parent got a final 409, and so did its descendants.

**Cause.** The leader looked for the parent among open uploads. A batch that is between two tries has none.

**Fix.** A batch gets 429 while remembered batches lead to its start from the chain's end, or from the start of a waiting batch. A remembered batch that has fitted counts until it is saved. Counting any remembered parent would have let two batches in a cycle keep each other waiting for ever.

**Cost.** If the parent's client gives up, the child's 409 comes up to 30 s later. A new leader remembers no batch.

**Test.** `a_post_is_not_refused_for_good_while_the_batch_before_it_waits_out_a_429`, and `only_an_unbroken_run_of_batches_leads_back_to_the_chains_end`.
