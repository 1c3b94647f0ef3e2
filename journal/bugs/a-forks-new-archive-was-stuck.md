# In a fork, an interrupted `init --new-archive` could not be run again

**Who found it.** An independent test of the operator's tools.

**How it showed.** The second run said that the archive held another ledger's entries.

**Cause.** A copy with no label belongs to the ledger of its last entry. A fork's first entries name the ledger that it came from, and those were copied first.

**Fix.** The last entry is copied first.

**Cost.** None.

**Test.** `a_forks_new_archive_fails_at_any_failed_write_and_can_be_run_again`.
