# An executor that was stopped while it was idle held a large upload for 40 s

**How it showed.** A coordinator's idle executor was sent SIGSTOP. The next large upload waited for about 40 s before another took it.

**Cause.** A stopped executor is given up after a second, but only while its parent waits for an answer. A piece that did not fit in the
socket's buffer blocked the parent before that, in two writes of 20 s each. A worker sends its witnesses' inputs in the same way.

**Fix.** A write looks at the process too while it waits, and gives it up after a second if it is stopped.

**Test.** `a_stopped_executor_that_takes_no_bytes_is_given_up_for_being_stopped`, in `executor/src/parent.rs`.

**Cost.** None.

**Found by** reading the code.
