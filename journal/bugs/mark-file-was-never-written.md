# A `--mark-file` that could not be written was only a line in the log

**How it showed.** A lone coordinator had its `--mark-file` on another disk, which the shipped systemd unit makes read-only. It served, and kept no mark.
Its own disk then went back while the worker that remembered was down, and id 2 went to a second batch.

**Cause.** A mark that cannot be saved stops nothing, which is right for a disk that is full for a while. But nothing noticed a file that could never be saved.

**Fix.** A coordinator that is given `--mark-file` makes a file beside it when it starts. If that fails for any reason but want of room, it stops, and says
what the unit needs. It refuses a link too, which its first mark would replace. A disk that fails later [is named in the status](status-hid-an-unsaved-mark.md).

**Test.** `a_coordinator_does_not_start_with_a_mark_file_that_it_can_never_write`, in `end_to_end/old_ledger.rs`.

**Cost.** While the mark's disk is broken, that coordinator cannot start until the flag is changed.
