# Pointwise arithmetic

## The problem
Besides its transforms and MSMs a slice takes some 150 products a row. The prover should state each formula once, as
the spec does, and know nothing of lanes or lazy bounds. And formulas must be fused: on Zen 5 one product of two columns
of 2^21 takes 10.4 ms from memory to memory, against 4.4 ms in the cache.

## The options
| Option | |
|---|---|
| A kernel for each operation, over whole columns | simplest; by those figures over twice the time, and a temporary column for each step |
| A closure generic over the type of lanes | no interpreter; but it is fast only if all of it inlines into a function with the right target features, and bounds are either the caller's care or reduced after every sum |
| **Operators record a graph, which is compiled to steps over tiles of 64 rows** | a dispatch for each 64 rows; sees the whole formula |

Only the last was built. Seeing the whole formula is worth more than the interpreter costs:

- A sum of products is one step with one reduction: 50 IFMA a product and 50 more, instead of 100 each.
- A constant factor is spread over the limbs beforehand: 50 IFMA, and 10 to reduce. A square takes 30 instead of 50.
- Each register's bound is worked out before the run, so a reduction is added only where one could be needed. The same
  formula gets more of them on BLS12-381, where lanes have room for 35 p, than on BN254 with its 84 p.
- Factors of zero and one fold away, and inputs that nothing needs are never read.

A formula may have any number of rows, so it also hashes many Poseidon inputs at once, one to a row.

## Figures
BN254, 2^21 rows, medians in ms, from the example `polynomials` of `a6db99d` (today, `cargo bench -p tutti-kernels`). The floor is the
algorithm's IFMA count times the measured time of one; it leaves out memory. The Xeon was shared with other work.

| | Zen 5 | over its floor | Xeon | Xeon, 8 threads |
|---|---|---|---|---|
| 30 products in the cache | 132.5 | 1.40 | 208 | 30.3 |
| a gate of 10 columns | 62.3 | 1.76 | 80 | 12.2 |
| a · b | 10.4 | 2.84 | 15.8 | 2.8 |
| dot product | 7.8 | 2.15 | 10.5 | 1.8 |
| batch inversion | 23.8 | 2.33 | 31.3 | 4.5 |
| running product | 16.8 | 2.30 | 22.4 | 3.6 |
| division by X − a | 12.1 | 2.75 | 17.0 | 3.4 |

The three lightest kernels gain only 5 to 6 times on 8 threads. In a payments slice formulas are about 10% of the time
and the last three rows about 1%, so those keep one chain of products to a lane, though two would overlap better.

## What we found
- **The column sums were on the stack.** The first interpreter took 290 ms for the 30 products on the Xeon. One index
  that the compiler could not see to be constant kept all the sums in memory. Without it, and with squares: about 200 ms.
- **Memory and multipliers took turns.** Each load asked for its next tile, which is a burst of 32 cache lines that the
  core has to wait out. Now each sum asks for a share of the lines in step with its cost. The gate on the Xeon, best
  runs: 151 ms with no prefetching, 110 from the loads, 79 from the sums.
- Prefetching two tiles ahead (88 ms) and streaming stores (83 ms) were no better. They are in commit 3fe4de5.

## Recurrences
A running product and a division are cut into segments of 512 rows, one to a lane. One sweep finds each segment's
effect and a second writes it. That is twice the products of a plain loop, even in the portable backend on one thread,
and in return there is one algorithm for lanes, threads and both backends.

## Memory
On the workers' virtual machines the first touch of memory costs about 2.3 s a GiB, so a new column of 64 MiB costs three
transforms. Freed columns are kept by length and never unmapped, and `Column::warm` touches them before the first batch.
A process therefore holds as many columns as it ever needed at once, until `release_spare_columns`.

## Testing
Random graphs of 60 operations run on both backends and both fields against plain arkworks, over lengths around each
boundary. Their inputs include 0, 1, p − 1, and the elements whose Montgomery forms are 1 and p − 1, which are the ones
that reach the lazy bounds. The bounds are argued in comments and tested, not proved.
