# Adding a removed queue again deleted its outcomes

**How it showed.** A queue with `--keep-outcomes 1000` was removed, under coordinators with `--keep-outcomes 2`. A plain `tutti queue add` then pruned all but two.

**Cause.** A queue that was added again began with no settings of its own, so it followed the coordinators' flag.

**Fix.** Unless the request gives another, the name keeps its own number if the flag is lower. A higher flag, or none, holds as before, since that deletes nothing.

**Test.** `a_queue_that_is_added_again_keeps_as_many_outcomes_as_before`, in `end_to_end/pruning.rs`.

**Cost.** None.
