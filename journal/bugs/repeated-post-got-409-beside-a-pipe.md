# A repeated `POST` got 409 beside a pipe

**Who found it.** An independent test of [the rule for chained `POST`s](../overtaking-posts.md).

**How it showed.** A batch got 429, and was repeated 6 s later, while the batch before it was arriving with no stated length. The repeat got a final 409 at once.

**Cause.** Such an upload may stay open for minutes, so it did not count as one that may bring the chain to the batch's start.

**Fix.** It counts for 30 s from the misfit's first seal, as a silent coordinator does.

**Cost.** Beside an open pipe, a batch that fits nowhere gets its 409 after 30 s, and not after 5.

**Test.** `a_repeated_post_is_not_refused_for_good_while_the_batch_before_it_comes_from_a_pipe`.
