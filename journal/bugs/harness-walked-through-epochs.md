# The fault harness counted to 1.8 trillion

**Symptom.** A run of all the tests never ended, though the same commit had passed three times.

**Cause.** The check of fencing looked at every epoch between two statuses. A replay of the archive raises the epoch to the time in milliseconds.
The check hung only if an outcome was published across that jump.

**Fix.** The check looks at the epochs that were seen (`harness/test_promises.py`). Every step of `cargo xtask test` is now killed after 30 minutes, with its processes and its last output:
a step prints only when it ends, so the log had not even named the step.
