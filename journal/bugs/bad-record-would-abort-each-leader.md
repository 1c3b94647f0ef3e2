# One bad record would have aborted each leader in turn

**Who found it.** A review of the design.

**How it showed.** Only in a test, with a planted record that had a right checksum and named a set of keys that its queue lacked. The term passed it on.

**Cause.** The coordinator indexes by a queue's and a batch's set, and a panic under the scheduler's lock aborts the process.

**Fix.** The ledger calls such a record damaged as it reads it, and so a queue with more outcomes than ids. That stops one queue, and the status names it.

**Cost.** None.

**Test.** `a_record_that_names_no_set_of_keys_stops_only_its_queue`.
