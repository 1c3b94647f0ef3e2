# Sealed batches stayed in memory until the next tick

**Found by** the simulator, once a change to the workers' gathering had shifted one seed's timing. A leader held five batches of a queue for 2 ms, where four are allowed.

**The cause.** With over 128 busy queues, all work on the queues is left to a tick. That included unloading a newly sealed batch that is far back in its queue.

**The fix** (`scheduler/src/scheduler/mod.rs`). A seal has its own queue load and unload at once. Ordering and planning still wait for the tick.

**The cost.** One pass over one queue's batches for each seal.

**The test** is seed 249 of `leaders_that_leave_every_plan_to_a_tick`.
