# Putting the right copies back did not end a halt

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A coordinator had started on old copies, and served nobody. The right copies came back one at a time, and the ledger stayed halted until a restore.

**Cause.** The wrong history's last entry was written to the right copy as evidence, though that history had only begun terms.

**Fix.** What is stored of a rival history is its last change. Two histories still halt the ledger for as long as a copy or a process has each.

**Cost.** A halt may read the rival's last packs.

**Test.** `a_wrong_history_that_served_nobody_halts_nothing_once_the_right_copies_are_back`.
