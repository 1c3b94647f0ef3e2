# `tutti outcomes > file` wrote nothing to a full disk, and exited with 0

**How it showed.** This is the documented copy before pruning deletes outcomes for good. `--follow` ended in the same way, so a
supervisor saw a clean exit. The other commands failed, but with a panic.

**Cause.** Any failed write was taken for a reader that had had enough.

**Fix.** Only a broken pipe is. `outcomes` also syncs a file before it succeeds. In every command, any other failure to print is an error.

**Test.** `commands_fail_if_their_answer_meets_a_full_disk`, on ten commands.

**Cost.** None.
