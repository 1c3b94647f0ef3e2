# Making a witness, and packing a batch

Times are from a shared Intel Xeon under heavy load, so they are high and they scatter; pairs were run alternately.
`cargo run --release -p tutti-payments --example measure` repeats most of them.

## The problem
The witness comes before a slice's first MSM, and a stand-in must make it again before it can help. A slice of payments has
2.09 million rows, 85,000 of which divide. At several microseconds an inversion, those alone would take about half a second.

## Options
1. Gadgets that compute as they constrain, as most builders do. One pass of code, but one inversion at a time.
2. A hand-written witness generator beside the gadgets. Fast, but a second copy of the circuit that must match it row for row.
3. **The builder records how each variable is found, and a solver runs that record over all of a slice's 91 payments side by
   side.** The gadgets are written once, and users' circuits get the same speed.

Only the third was built. A dividing row takes one inversion for all 91. Whether a selector is 0, 1 or −1 is asked once for
each row, not once for each value, which is what makes interpreting cheap: the profile is about two thirds field multiplication.
Each `x^5` is kept for the three rows that read it. Threads take a share of the payments each.

The catch is that payments are not independent: each starts from the root that the one before left. So a replay goes first, and
finds every path and root. It hashes each new path, which the solver then does again.

## The tree, level by level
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

The left column is still what a processor without IFMA gets. Signing the payments takes 0.3 s; the state's 140 MB load in 0.2 to
0.3 s and are saved in 0.2 to 0.7 s. Laying out a slice's rows takes 0.1 s, and they hold 32 MiB. On BLS12-381 a witness takes 323
to 431 ms, and packing 1.8 to 2.3 s.

## Small slices and `random`
A slice of 2^16 rows has two payments, so there is little to share an inversion with, and the 930 inversions were much of its
time. A curve addition's two divisions now share one: the best of seven runs went from 13.4 ms to 10.0. More threads gain little.

`random` reads its operands from all over 64 MiB, and was waiting on memory. Fetching 256 rows' operands in a loop of their own,
before any arithmetic, took 2^21 rows from 950 ms to 720 on one thread, and plain gates from 550 ms to 310.

## What is left
The solver is still scalar. In vector lanes it might save another 0.2 s (an estimate), about 1% of the wait, but circuits would
then depend on the kernels and on their two fields. Eight threads gave only three times one. At that time the 64 MiB of
values were zeroed on one thread, which all now share. The replay still has a barrier at each level; its cost is not measured.
