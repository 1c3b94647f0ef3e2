# A killed member kept a part of a body

**Found by** an independent test of the ledger.

**How it showed.** A member was killed during a write, and started again at once. Its partial file stayed long after the batch's outcome.

**Cause.** A member lists its folder only at a start, and a listing deletes only partial files that are five minutes old.

**Fix.** Each boot deletes every partial file. The folder is locked, and the last boot's writes have ended.

**Test.** `a_start_deletes_the_part_of_a_body_that_a_crash_left`.

**Cost.** One more listing at a start.
