# A worker with many queues passed its `--memory`

**How it showed.** A worker of two threads and 260 MiB served eleven queues. During a large batch it and its 22 executors held 309 MiB,
without the program's pages.

**Cause.** Each set of keys has an idle executor for each thread, of a few MiB. Caches made room for those, but `runs_max` counted only
[the other sets' templates](idle-circuits-exceed-the-memory.md), so runs filled the same room again.

**Fix.** `runs_max` also leaves room for the most that each other set's idle executors have held.

**Test.** `a_worker_leaves_room_for_another_queues_idle_executor`, end to end.

**Cost.** A worker with several sets holds fewer runs, by that much memory.
