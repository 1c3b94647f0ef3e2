# A second `ceremony accept` called an accepted upload damaged or false

**How it showed.** `accept` was killed after it had added the record, while it deleted the old table. Run again, it failed, and blamed the contributor.

**Cause.** An upload had to be one record longer than the ceremony, and by then it was as long.

**Fix.** If the ceremony's chain begins with the upload's, `accept` checks the ceremony's own table, deletes the old ones, and says that nothing was added.
At first the chains had to be the same, and a test of this fix got the old error once someone else had contributed in between.

**Test.** The repeated `accept` in the first test of `end_to_end/ceremony.rs`, and `an_accept_can_be_run_again_after_the_next_contribution`.

**Cost.** An upload that merely copies the ceremony, as it is or was, now exits with 0 too, and says so.
