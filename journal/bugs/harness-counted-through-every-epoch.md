# The harness counted through 1.8 trillion epochs

**How it showed.** `.ci/run` hung once, on a commit that had passed three times. Its log did not say where, since a step's output is printed only when it ends.

**Cause.** The check that only a leader publishes went through every epoch from the last status that lacked an outcome to the first that had it.
Replaying an archive raises the epoch to the time in milliseconds. In that run an outcome fell between a status of epoch 5 and one of epoch 1,799,420,919,919.
The cluster had done nothing wrong: with the fix, the same record has no violation.

**Fix.** The check goes through the epochs that were seen, and gives the same verdicts. Also, `cargo xtask` now kills a step after 30 minutes, and lists its processes, its last output and its unfinished tests.

**What failed.** The order of the log's last lines suggested the test of constant time, wrongly. Some 7,000 runs of the daemons' short test programs showed nothing.
The killed step had left its log and its record in `/tmp`, and judging that record again hung at once. Look there first.

**Test.** `harness/test_promises.py`, and `a_step_that_hangs_is_killed_with_its_descendants_and_described` in `crates/xtask/src/steps.rs`.
