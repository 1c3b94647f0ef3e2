# An aged ledger stalled for minutes after its leader's death

**Who found it.** An independent test of the core.

**How it showed.** A ledger had had 30,000 changes, and its leader died between a commit and that change's entry. Nothing was saved for 3 to 16 s, and on busy machines for minutes.

**Cause.** The next leader gives the archive a whole state, and read the kept revisions in 117 pages, one after another. After 15 s that counted as a hang, so a standby took over, and began again.

**Fix.** Each page counts as progress. Numbered records are read in eight ranges at once (`ledger/src/bulk_read.rs`). Appending only the missing entry would be quicker still, but the store does not keep a change's writes.

**Cost.** The stall still grows with the ledger, and with the round trip to the members: it was 1.0, 2.3 and 7.0 s with 0, 10 and 40 ms added.

**Test.** `a_new_leader_soon_catches_up_the_archive_of_an_aged_ledger_and_is_not_called_stuck`.
