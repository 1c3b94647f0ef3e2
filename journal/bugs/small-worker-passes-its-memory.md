# A worker with a small `--memory` passes it

**How it showed.** `tutti bench --slices 4 --rows-log2 16 --workers 2 --threads 1 --worker-memory 45 --batches 2` saw a worker hold 72 MiB.
With 60 MiB it held 78, with 80 it held 80, and with 110 it held 93.

**Cause.** A budget has about 40 MiB of slack, most of it for the pages of the program's file. `RUNS_BEFORE_SLACK`, in `worker/src/memory.rs`,
lets the first two runs take that slack, so that a small worker can work at all, and stand in for another.

**Not fixed.** The runs and the program do not both fit, so a worker can keep to such a budget only by doing less. We weighed three ways, and built none.

- *Refuse a budget that has no room for one run and the slack.* That keeps the promise. But a worker that serves today would then refuse its keys after an
  upgrade, and a fleet of them would prove nothing. Workers that share a host have one copy of the program's pages between them, and rightly use such
  budgets: `bench/hosts/node` gives each 64 MiB.
- *Let only the first run take the slack.* That does not help the smallest budgets, and their workers could no longer stand in for another.
- *Do not count the program's pages,* which the system can drop and read again. That only weakens the promise.

**Test.** `a_worker_keeps_to_a_very_small_memory`, in `tests/known_issues/cases/fleet.py`, measures a real worker, and is expected to fail.

**Found by** following the documents.
