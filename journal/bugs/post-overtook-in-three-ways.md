# A `POST` overtook the batch before it, in three more ways

**Found by** an independent test of the clients' paths.

**How it showed.** A valid batch failed with `broken_chain` when the earlier upload was hedged, was reset, or was being sent again after a cancel. And each repeat began the hold again, so an impatient client never got an answer.

**Cause.** The guard guessed from times whether an earlier batch was on its way, and saved the later one if it guessed that none was.

**Fix.** [A batch is saved only where it fits](../overtaking-posts.md), and a hold counts from when its body was first seen.

**Test.** The last five in `end_to_end/order.rs`, and `uploads_that_overlap_are_saved_in_the_order_of_their_chain`.

**Cost.** A `POST` that fits nowhere is refused after 5 s or more, and gets no id and no outcome.
