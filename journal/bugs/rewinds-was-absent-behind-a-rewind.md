# `rewinds` was absent from a batch that waited behind a rewind

**Who found it.** An independent test of the leads that others had left.

**How it showed.** The second of two waiting rewinds started at the last proof's end, and so had no `rewinds`. Its proof then abandoned the first one's.

**Cause.** The guess at the chain's end passed over a waiting batch that started elsewhere, even if that batch asked to rewind.

**Fix.** Behind such a batch, each batch that asks to rewind may do so.

**Cost.** None.

**Test.** `a_waiting_batch_may_rewind_only_if_it_asked_to_and_leaves_the_chains_end`, which had expected the wrong answer.
