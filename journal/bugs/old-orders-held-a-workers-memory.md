# A worker's old orders for a proven batch kept it from every other batch

**How it showed.** The simulator's check used to find a poisoned slice invalid at once, so it never ran the scheduler's way of having workers confirm a crash. With
`--crashing-checks` it does, and in mayhem's seed 192 the queue stopped for good, with a sound worker named as hung.

**Cause.** A worker goes on with its orders when it dials again. Here the leader had given those tasks to another meanwhile, so it sent no more challenges for them, and never took them
back. The runs filled the worker's memory, as those of the most urgent batch. That batch was then proven, and waited to be published behind an earlier one, which needed this very worker.

**Fix.** The leader notes each run that it has learned of from an inventory, and has sent no order for. When the batch ends, or at once if it has ended, it takes that run's tasks away.

**Test.** `old_orders_for_a_proven_batch_keep_no_memory_from_the_others` and `clusters_whose_checks_crash_too`, in `simulator/tests/chaos.rs`.

**Cost.** One more order for each such run. While the batch is still being proven, those runs can keep a less urgent batch from that worker, as before.

**Found by** the simulator.
