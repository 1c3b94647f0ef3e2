# A new fleet waited 30 s for its keys

**Found by** an independent test of the scheduler. Every worker was lost, and new ones with empty disks came 2 s apart. None was told to fetch a key for 30 s. A lone worker that kept restarting never was.

**The cause.** A leader with no worker left [gathers them again](restarted-workers-fetched-kept-keys.md), and orders no downloads meanwhile. Each arrival prolonged that, and each loss of the last worker began it anew.

**The fix** (`scheduler/src/scheduler/startup.rs`). Such a gathering ends at once if no live worker holds a key. Otherwise it ends at most 3 s after the first worker was ready, even if that one is lost again.

**The cost.** If a fleet takes over 3 s to return with its disks, the first workers begin to fetch the others' keys. Those fetches are called off as the holders return.

**The tests** are the last two in `scheduler/tests/restarts.rs`.
