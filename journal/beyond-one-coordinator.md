# Where one coordinator stops being enough

> **History.** These figures are the first scheduler's, which gave each worker one slice. Work stealing over small slices
> replaced it. [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md) the
> reasons.

All of this is simulated or worked out; nothing beyond 1,024 slices has run on real processes.

`tutti-simulator scale` runs the real scheduler over slices of 2^21 rows, with 70 KB inputs, a leader that sends
100 MB/s, and 60 µs of combining for each slice. The scheduler's time is real, taken on a loaded host; it varied by
about two times between runs. It includes keeping the placement and probing idle workers.

| Slices | Workers | Events a proof | Scheduler, ms a proof | Wait, s |
|---|---|---|---|---|
| 128 | 150 | 7,000 | 6 | 17 |
| 440 | 512 | 25,000 | 22 | 18 |
| 1,024 | 1,000 | 48,000 | 40 | 21 |
| 4,096 | 4,800 | 248,000 | 529 | 29 |
| 8,192 | 10,000 | 465,000 | 1,000 | 36 |

The first version took 8 s at 10,000 workers. Every worker that woke or left brought a tick 2 ms later, and a tick
looks at every worker and slice, so the cost went with the square. Ticks and changes to the placement are now spaced in
proportion to the cluster.

## What gives out first
Not the scheduler. The inputs do: at 8,192 slices they are 570 MB, which is 6 s of the leader's link to dispatch, and
they have already been uploaded and written to three ledger members, which the table leaves out. The last slices start
that late, and look like stragglers too. Next is the tail, which grows with the number of machines whoever schedules
them. Then, at about 20 reports a slice, the sockets: some seconds of one core at 8,192 slices, which threads can share.

So one coordinator is ample at 512 slices, costs several seconds at 4,000 on a gigabit link, and should not be asked to
go past about 10,000.

## The design beyond it
1. **Take the inputs off the leader.** The client writes the batch to an object store in ranges of slices, and the
   ledger saves its hashes. An order names a range and a hash, and workers fetch their own. That alone should reach
   tens of thousands.
2. **Then make a tree.** A group leader runs this same scheduler over about 500 slices and its own spares. Rounds 1, 3
   and 5 are sums of points, so it sends up one sum. In round 2 it sends the product of its `p_i` and its `[z_i]`
   weighted by carries that start from 1, which the root scales by the group's own carry. Only round 4 goes up whole,
   at 512 bytes a slice. The bisection for a wrong reply already works on sums over sets of slices.
3. Group leaders need no ledger and no election. They hold nothing that the workers have not kept, so a lost one is
   replaced the way a leader is now. Only the root publishes.
