# A late copy of a cancel failed a batch that was sent after it

**How it showed.** `tutti cancel 2` got 404 from one coordinator, while its copy for another was held up on the way. A valid batch then got the id 2,
and the copy arrived and cancelled it.

**Cause.** The client hedges every request, and cannot call a copy back. A cancel is safe to repeat only once its id has been given out.

**Fix.** The client first reads the batch, and sends no cancel if that gets 404. An id that has been given out stays that batch's.

**Test.** `no_cancel_is_sent_for_an_id_that_has_not_been_given_out`, in `client/tests/retries.rs`.

**Cost.** A cancel takes one more round trip, in which its batch may be proven. A client of your own should read first too.
