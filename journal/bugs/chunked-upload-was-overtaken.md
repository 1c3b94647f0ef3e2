# An upload of no stated length was overtaken at its own coordinator

**How it showed.** Four batches were sent whole to one coordinator, 0.15 s apart, just after 30 invalid ones. The second was chunked, and the ids were 6, 8, 7 and 9. No node had a fault.

**Cause.** An upload takes its place when its body has been read. A chunked one was not read until the ledger had given its queue's bound on a batch, and had looked up its key.
One of a stated length waited for neither.

**Fix.** A chunked body is read meanwhile too, if there is room to spare. Only what passes the bound that the coordinator already knows waits for the ledger, since new keys may have raised that.

**Test.** `an_upload_is_read_while_its_key_is_looked_up`, in `end_to_end/order.rs`, and `a_body_is_not_refused_by_a_bound_that_is_out_of_date`.

**Cost.** A chunked repeat takes one of its queue's four places for open uploads while it is read, if one is free. Where `--batch-max` is below the circuit's bound, a chunked
body still waits unread, since a repeat may pass that flag.

**Found by** testing the fix for [the order of ids](ids-out-of-order.md).
