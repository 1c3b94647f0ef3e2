# The settler paid for a withdrawal behind a step that was stuck no more

**Found by** a reading of the settler's tests for races.

**How it showed.** A settler could not send batch 1, and another then settled it. The first used the next nonce up with a withdrawal, though its next step could have taken that nonce. That cost one transaction, and settled nothing wrong.

**Cause.** A turn withdraws by where the turn before was stuck, even if a block has used that nonce since.
Anvil may answer a rehearsal from the block that it is making, so a step that another settler has just sent can seem stuck. `two_at_once` counts every transaction, and could have failed by that. No such failure was seen.

**Fix.** A nonce that a block has used is not stuck.

**Test.** `nothing_is_withdrawn_for_a_step_that_is_stuck_no_more`. Without the fix it pays for three transactions, and not two.

**Cost.** If the next step is stuck too, its withdrawal comes one turn later, and only once the queue can be read.
