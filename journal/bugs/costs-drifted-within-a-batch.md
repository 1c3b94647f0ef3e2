# Costs and paces drifted apart within a batch

**Seen.** A fleet of 64 machines of eight cores proved a batch every 10 s. For a cadence of 12 s, its status said that 37 workers were needed, and
advised 124. The right figures were about 50 and 67, the second with its margin of a quarter.

**Cause.** A report shows only the product of a task's cost and a worker's pace, and each was learned from the other. A cost follows the geometric mean
of the reports, and a pace their arithmetic mean. So noise pushed costs down and paces up, and further with each of a worker's reports. A task's cost moved
only while its round ran, so scaling all costs after the batch did not undo it.

A model of the two rules, with 56 slices on each of 64 workers, gave these figures over the true ones. We did not run that fleet again.

| Noise of a task's time | Workers needed | Workers advised, at most | With the fix |
|---|---|---|---|
| 10% | 0.92 | 1.09 | 1.00 and 1.04 |
| 20% | 0.76 | 1.34 | 1.00 and 1.07 |
| 30% | 0.64 | 1.70 | 1.00 and 1.15 |
| The fleet | 0.74 | 1.85 | |

**Fix.** Each report also pulls a cost towards what it was when the last batch ended, by at most 5%.

**Test.** `noise_does_not_push_a_cost_down`, in `crates/scheduler/src/costs.rs`.
