# Describing many queues takes one pass

**The problem.** With 200 idle queues and 512 workers, one caller of `/metrics`, with no token, raised the wait for a proof from 1.7 s to 7.3 s. One reading took 2.0 s, under the scheduler's lock.
What a queue needs depends on every older queue's demand, a demand looks at every worker, and each queue's description worked all those out again: queues² × workers.
The rest after a reading was capped at 0.5 s, so a slow reading took four fifths of the scheduler's time.

**The change.**

- A `Survey` borrows the scheduler, and works each demand out at most once. It also counts the busy workers and finds the fleet's problems once. Admission and the tick's test for shortages use one too.
- The demand bound takes queues one at a time, so all its prefixes cost queues², and not queues³. It adds in the same order as before, so each figure has the same bits.
- The rest is nine times what the thread *ran*, with no cap. Only time by the clock, which a pause inflates, is still capped.
- `GET /v1/keys` reads the shared copy. It took the lock for each request.

| Option | Why not |
|---|---|
| Keep demands in the scheduler, and clear them at each change | Any handler that forgets to clear them changes admission. A borrow cannot go stale |
| Serve the status from a copy that is up to a second old | Commands read the status right after a change, and expect to see it |
| Only lift the cap on the rest | A reading of 2 s still stalls a round, and its caller waits 20 s |

**Measured** with 128 real workers and 200 idle queues, on a machine whose load was over 100. Each figure is from one run.

| | Before | After |
|---|---|---|
| One status, asked once a second | 0.98 s | 0.07 s |
| Median wait for a proof, with no caller and with one caller of `/metrics` | 0.5 s and 1.4 s | 1.1 s and 1.4 s |

The waits are mostly noise at that load, so only the first row shows the gain. The runs with 512 and 1,000 workers were not repeated.

**What was left.** A reading still took queues × (workers + slices) under the lock. [A census](many-rollups.md) has since made that queues + workers + slices.

**Tests.** `describing_every_queue_estimates_each_demand_only_a_few_times` counts the demands that are worked out. `copies_take_a_tenth_of_the_time_however_slow_they_are_and_a_pause_earns_no_long_rest` checks the rest.
