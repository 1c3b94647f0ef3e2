# What had gone to a redirected standard output was erased

**How it showed.** `export-verifier --out /dev/stdout --settlement /dev/stdout > FILE` succeeded, and `FILE` had only the verifier.
With `2>&1`, its own message wrote over the contract's start.
`payments pack --out - --left-over FILE > FILE` succeeded, and `FILE` had only the payments that were left over.

**Cause.** `/dev/stdout` was opened anew for each result, which truncates a file behind it. And outputs were compared only by their names.

**Fix.** A result is appended to a stream, and the standard output goes on after it. If one output is a stream, no other may be the file that it goes to.

**Test.** `a_redirected_standard_output_loses_nothing_that_was_written_to_it`, in `end_to_end/files.rs`.

**Cost.** None.

**Found by** testing the fix for harmless outputs that were refused.
