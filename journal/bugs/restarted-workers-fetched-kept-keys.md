# Restarted workers fetched keys that others had kept

**Found by** an independent test on 72 machines. Every worker lost power for 3 s and kept its disk. The fleet then fetched 401 keys while a batch waited.

**The cause.** A leader notices such losses one at a time, and tells the workers that still seem alive to fetch the keys that are left with under two live holders.
Nothing ever took an order to fetch back, so each worker got its list again when it returned. And only a *new* leader waited for its workers to gather. An old one
gave the first worker that was ready every slice whose key it held.

**The fix.** A fetch that was ordered while some of the key's holders were absent is called off when one of those is back (`placement/absence.rs`).
A leader with no worker left goes through a new leader's start again (`scheduler/startup.rs`). That start now also waits while most workers are opening
keys that a saved batch needs, since a small set opens sooner than a large one.

**The cost.** If some workers stay away, work begins 0.3 s after the last arrival, and new keys are ordered 3 s after it. If a waiting batch's keys hang on most workers as they open,
the other queues wait a second at each such start.

**The tests** are in `scheduler/tests/restarts.rs`.
