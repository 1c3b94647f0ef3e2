# A repeat of `restore --new-archive` left the new archive refused

**Who found it.** An independent test of the operator's tools, from the code. It then showed on real processes.

**How it showed.** The command fills the ledger, and then gives up the lost archive. If it ended between the two, its repeat said that nothing was left to do, but the coordinators answered 503 until `tutti ledger init --new-archive`. Nothing was lost.

**Cause.** The repeat took the first step for the whole.

**Fix.** The repeat takes the second step, if the ledger still waits for its former archive and has not changed since the restore. So a late repeat cannot give up a new archive that is merely not mounted.

**Cost.** None.

**Test.** The case `a_restore_that_was_cut_short_gives_up_the_lost_archive_when_it_is_repeated`. It kills nothing: a restore with no `--archive` leaves the same state.
