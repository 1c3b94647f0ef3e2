# One unreadable last entry stopped a coordinator for good

**Who found it.** An independent test of the archive.

**How it showed.** A store that checks what it reads refused the log's last entry. A lone coordinator answered 503, through a restart too, though its disk had that change.

**Cause.** The failed read failed the whole probe, so the comparison never learned that only one object was at fault.

**Fix.** A probe tells that case apart if the listing and the entry before it can be read. The leader then appends a state, but only if its high-water mark shows that this very change reached the archive.
A first try waited for the read's error, but a bucket's client repeats a refused read for minutes. So each such read has a time limit.
Counting the entry as damaged was rejected: it may be sound, and hold an acknowledged change that an old disk lacks.

**Cost.** A coordinator that has lost its mark still waits, and names the object.

**Test.** `a_coordinator_that_has_seen_the_last_entry_goes_on_when_that_is_unreadable` and `an_unreadable_last_entry_that_may_be_anothers_is_not_passed_over`.
