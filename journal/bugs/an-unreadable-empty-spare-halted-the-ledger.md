# An empty spare that could not be read halted the ledger

**How it showed.** A lone coordinator's disk failed the reads of one spare file at a start. The ledger halted for good: "the entry 0/53 is damaged in every copy that has it". The log had 11 entries.

**Cause.** A spare is named for a slot that is yet to come, and may hold that entry after a power cut. So one that could not be read counted as a damaged entry, and was moved into the log, even if it was empty.

**Fix.** An empty spare is not read. If its length cannot be learned, that is an error, and nothing is moved.

**Test.** `harness/file_faults.py --cases coordinator`, which showed it.

**Cost.** None.

**Found by** CI, before any release had spares.
