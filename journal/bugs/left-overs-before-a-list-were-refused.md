# Left-over payments before a list were refused

**How it showed.** [The guide](../../docs/building/payments.md) lets a mempool write a list, and puts the left-over lines before its output.
That worked until the first payment was left over. Then `pack` refused its input.

**Cause.** The first byte chose between one list and a run of objects, for the whole input.

**Fix.** Objects and lists may follow each other in any order, in a file or a pipe. A list in a pipe is still packed as it comes.

**Test.** `left_over_payments_can_go_before_a_list`, end to end.

**Cost.** None. After the first object, a bare array of five values used to pass for one payment. No page offered that, and it is now refused.
