# The timeline called a dead worker silent

**How it showed.** The dashboard's test pauses twelve workers and then kills them. On a busy machine the page said "12 workers
silent", and never that they were lost.

**Cause.** The scheduler noted the end of a link only if the worker still counted as alive, and a worker that is paused for 1.5 s does not.

**Fix.** The end of every link is noted.

**Test.** `the_death_of_a_worker_that_was_already_silent_is_noted`, in `crates/scheduler/tests/status.rs`.

**Cost.** None.
