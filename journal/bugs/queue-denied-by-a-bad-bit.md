# One bad bit in a queue's name denied the queue, or showed another's outcomes

**How it showed.** With a bit flipped in the leader's copy of the name, every upload to that queue got 404, and the leader stayed. With one flipped
in an open stream's copy, the stream gave the outcomes of a queue whose name differs in that bit.

**Cause.** The term's queues have checksums, but the names that they are listed under had none. Nor had the scheduler's copy, or a request's.

**Fix.** The term compares a queue's name with its checksummed record, and denies a queue only after it has compared them all. The leader keeps a
checksum of each record that it gives the scheduler, and compares those before it denies one. Either mismatch restarts it. A request has a checksum
of its queue's name, which is compared after each read.

**Test.** End to end, `a_bad_bit_in_a_queues_name_does_not_deny_the_queue` and `a_bad_bit_in_a_streams_queue_shows_no_other_queues_outcomes`.
In `crates/ledger/src/term/`, `a_bad_bit_in_a_queues_name_has_it_neither_denied_nor_taken_for_another` and
`a_bad_bit_in_whether_a_queue_takes_batches_does_not_deny_it`.

**Cost.** A small hash for each read, and one for each queue before a 404.
