# An empty batch that rewinds read as harmless at the moment of its publication

**Who found it.** An independent test of the API.

**How it showed.** Six readers polled such a batch. In 49 rounds of 50, some read it as `proving`, with no `rewinds`. By the code, a settler's last check could then pass for the abandoned batch.

**Cause.** A read saw that the batch waits, and then compared its start with the chain's end. If its proof came between the two, that end was its own, which for an empty batch is its start.

**Fix.** `may_rewind` says yes for a batch that has got its outcome meanwhile. The read then looks again, and gives that outcome.

**Other places.** Nothing else calls it. An earlier batch that is published meanwhile does no harm, since its record stays.

**Cost.** One comparison.

**Test.** `an_empty_rewind_is_not_cleared_by_its_own_proof`.
