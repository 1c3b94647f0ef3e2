# Workers get inputs, never a witness

*2027-01-04.*

**A batch holds a small input for each slice, and each worker builds its own slice's witness from that.** The witness of 40,000 payments is
96 GiB, and the batch is 26 MB. The price is that every circuit must say how its batch is split, that its code runs on
the workers, and that a worker which takes a slice over must first build the witness again.

This was decided before any code. The sections up to “Building a witness” were put together afterwards.

Below, a *stand-in* is a worker that takes over some of a slice.

## The problem

A circuit of 2^30 rows has three wires of 32 bytes in each row. Whatever describes them is on the critical path three times: the
client uploads it, [the ledger](etcd-ledger/ledger.md) replicates it, and the leader sends it out. We planned for 60 MB/s, and for a proof in 60 s.

## The options

The times are arithmetic at that rate. Only the last option was built.

| What the client sends | For 40,000 payments | |
|---|---|---|
| The witness | 96 GiB | 29 minutes for each transfer, and too much for the ledger to save. |
| Only the payments; the leader builds the witness | 5 MB | The 96 GiB then leave one machine, which must also compute them. |
| Only the payments; every worker keeps the tree of accounts | 5 MB | A worker has state that it must catch up on, before it can take anybody's place. |
| **For each slice, its payments, their Merkle paths and the state at its start** | 26 MB uploaded, and 36 MB sent out | Workers keep nothing between batches. Copy constraints tie the state that leaves one slice to the state that enters the next. |

[batch-format.md](batch-format.md) says how the file got from 70 MB down to 26. A circom circuit's witness is computed outside the cluster, and
its batch holds [only the values that the rows do not determine](circom.md#the-witness): 162 KB in place of 207 MB for one rollup.

## What it costs

- Building witnesses is about 3% of a slice's time for payments.
- The circuit's code runs on a client's bytes on every worker, so it is [kept in a child
  process](checks.md#a-batch-that-crashes-or-hangs-the-circuits-code).
- Workers see their inputs. [A proof hides the witness](hiding.md), but not from the cluster.

We expected the upload to matter, and designed for 3 s. [On 512 machines](fleet-runs.md#the-first-real-batch) it was
a twentieth of the wait.

## Building a witness

*2027-01-04.* Times are from a shared Intel Xeon under heavy load, so they are high and they scatter; pairs were run alternately.
`cargo run --release -p tutti-payments --example measure` repeats most of them.

The witness comes before a slice's first MSM, and a stand-in must make it again before it can help. A slice of payments has
2.09 million rows, 85,000 of which divide. At several microseconds an inversion, those alone would take about half a second.

### Options

1. Gadgets that compute as they constrain, as most builders do. One pass of code, but one inversion at a time.
2. A hand-written witness generator beside the gadgets. Fast, but a second copy of the circuit that must match it row for row.
3. **The builder records how each variable is found, and a solver runs that record over all of a slice's 91 payments side by
   side.** The gadgets are written once, and users' circuits get the same speed.

Only the third was built. A dividing row takes one inversion for all 91. Whether a selector is 0, 1 or −1 is asked once for
each row, not once for each value, which is what makes interpreting cheap: the profile is about two thirds field multiplication.
Each `x^5` is kept for the three rows that read it. Threads take a share of the payments each.

The catch is that payments are not independent: each starts from the root that the one before left. So a replay goes first, and
finds every path and root. It hashes each new path, which the solver then does again.

### The tree, level by level

Replaying one payment after another is a chain of 4,500 hashes on one thread. But a node at any moment depends only on the level
below. `History` therefore does all the changes to the leaves, then all those one level up, and so on: 25 steps, each of
independent hashes. The packer uses the same code with a coarser clock, one tick for each section, and so hashes a node once
for each section that changes it: 984,078 hashes where one for each payment would be 2 million.

Independent hashes also suit the vector kernels, so a level is one pointwise formula. That halved the whole run's CPU time
(131 and 127 s, against 63 and 63 s). 40,000 payments over a million accounts, on BN254:

| | One hash at a time | In vector lanes |
|---|---|---|
| A slice's witness, one thread | 380 to 501 ms | 319 to 359 ms |
| The same, 8 threads | 135 to 172 ms | 96 to 198 ms |
| Check the signatures and pack, 8 threads | 3.1 to 4.0 s | 1.5 to 1.7 s |
| Genesis, with its million keys, 8 threads | 8.6 and 10.0 s | 4.1 and 4.9 s |

The left column was also what a processor without IFMA got, until [it had lanes too](lanes.md). Signing the payments takes 0.3 s;
the state's 140 MB load in 0.2 to 0.3 s and are saved in 0.2 to 0.7 s. Laying out a slice's rows takes 0.1 s, and they hold 32
MiB. On BLS12-381 a witness takes 323 to 431 ms, and packing 1.8 to 2.3 s.

### Small slices and `random`

A slice of 2^16 rows has two payments, so there is little to share an inversion with, and the 930 inversions were much of its
time. A curve addition's two divisions now share one: the best of seven runs went from 13.4 ms to 10.0. More threads gain little.

`random` reads its operands from all over 64 MiB, and was waiting on memory. Fetching 256 rows' operands in a loop of their own,
before any arithmetic, took 2^21 rows from 950 ms to 720 on one thread, and plain gates from 550 ms to 310.

### What is left

The solver has since gone [into vector lanes](slice-speed.md#the-witness-in-lanes). Eight threads gave only three times one. At that time the 64 MiB of
values were zeroed on one thread, which all now share. The replay still has a barrier at each level; its cost is not measured.

## Where one coordinator stops being enough

*2027-01-04.* All inputs pass through the leader, and that is what limits a cluster's size. These figures are [the first
scheduler's](baseline.md#old-versions), which gave each worker one slice.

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

### What gives out first

Not the scheduler. The inputs do: at 8,192 slices they are 570 MB, which is 6 s of the leader's link to dispatch, and
they have already been uploaded and written to three ledger members, which the table leaves out. The last slices start
that late, and look like stragglers too. Next is the tail, which grows with the number of machines whoever schedules
them. Then, at about 20 reports a slice, the sockets: some seconds of one core at 8,192 slices, which threads can share.

So one coordinator is ample at 512 slices, costs several seconds at 4,000 on a gigabit link, and should not be asked to
go past about 10,000.

### The design beyond it

1. **Take the inputs off the leader.** The client writes the batch to an object store in ranges of slices, and the
   ledger saves its hashes. An order names a range and a hash, and workers fetch their own. That alone should reach
   tens of thousands.
2. **Then make a tree.** A group leader runs this same scheduler over about 500 slices and its own spares. Rounds 1, 3
   and 5 are sums of points, so it sends up one sum. In round 2 it sends the product of its `p_i` and its `[z_i]`
   weighted by carries that start from 1, which the root scales by the group's own carry. Only round 4 goes up whole,
   at 512 bytes a slice. The bisection for a wrong reply already works on sums over sets of slices.
3. Group leaders need no ledger and no election. They hold nothing that the workers have not kept, so a lost one is
   replaced the way a leader is now. Only the root publishes.
