# An empty `--mark-file` stopped a new cluster

**Who found it.** An independent test of the ledger's halts.

**How it showed.** A mark that had been made with `touch` counted as damaged, so the coordinator never served.

**Cause.** Only a missing file counted as new.

**Fix.** An empty file counts as a missing one: it is new unless the coordinator's disk shows that a mark was written.

**Cost.** None.

**Test.** `an_empty_mark_file_is_a_new_one_unless_the_coordinator_has_written_it`.
