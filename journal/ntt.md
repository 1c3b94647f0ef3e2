# Columns stay plain, and each kernel passes over them once or twice

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A column is a slice of ordinary arkworks elements. The NTT makes two passes over it, and pointwise formulas are compiled into
one fused pass.** So the prover knows nothing of SIMD lanes, and a column takes 32 bytes an element, not 40. The price is a
conversion at each load and store: the NTT is 15% to 35% slower than one that stays in lanes.

## The transform

A slice of 2^21 rows takes some 60 transforms on one core, in 2 GiB. With arkworks each takes about 800 ms. An earlier
sketch in eight IFMA lanes was twenty times faster, but it kept polynomials in lanes at 40 bytes an element, needed
105 MiB of tables for each direction, and had no cosets and no threads.

### The layout

| Option | Bytes an element | |
|---|---|---|
| Five limbs in lanes, as in the sketch | 40 | nothing to convert between kernels; each backend has its own type of column |
| Four words in lanes | 32 | saves 8 shuffles a load over the next; still two types |
| **Plain arkworks elements** | 32 | about 20 operations to load eight and 55 to store them (counted, not timed) |

Only the last was built. It makes `Column` a slice, so the prover, the MSM and both backends share the same data, and a
rotation by one row is an offset. At 2^21 it saves 16 MiB a column. What makes it affordable is that arkworks'
Montgomery factor is 2^256 and the lanes' is 2^260: a load is a shift by four bits. A store divides by 16 inside the
reduction that it needs anyway, by choosing a multiple of p that clears the low four bits.

With that layout every pass over memory pays for a load and a store, so the transform has just two.

### The algorithm

The input is a matrix of 1024 by 2048. Each pass takes eight neighbouring columns into a tile in the second-level
cache, one to a lane, so that all lanes share each twiddle and a product costs 60 IFMA instead of 100.

- **Natural order is free.** We had planned an unordered form for coefficients, to skip the bit reversal. But the
  reversal happens inside the tile, and the transposition rides on the first pass's stores.
- **Tables are 232 KiB**, for both directions and every coset. The inverse is the forward transform read backwards.
  The twists between the passes come from [two spread factors](cheaper-rollup.md#a-second-pass). The figures below are of a running product.
- **A coset** is one more product in the first pass's loads or the last pass's stores. Forwards it hides behind the
  wait for memory. Backwards it costs 10%.
- **It is out of place**, which is what the prover wants: it nearly always keeps the input.

### Figures

BN254, one core, medians in ms, from the example `polynomials` of [the first prover](baseline.md#old-versions) (`a6db99d`). Today
`cargo bench -p tutti-kernels -- ntt` times them. The floor is this algorithm's IFMA count times the time of one IFMA, measured in
the same run.

| Zen 5 guest | 2^21 | floor | 2^16 | floor |
|---|---|---|---|---|
| evaluate | 45.6 | 24.5 | 1.09 | 0.59 |
| evaluate on a coset | 45.6 | 26.7 | 1.17 | 0.65 |
| interpolate a coset | 50.0 | 26.7 | 1.21 | 0.65 |
| the sketch, in its lanes (best run, no coset) | 39.6 | | 0.80 | |
| the sketch, from and to arkworks' layout (best run) | 53.8 | | 0.92 | |
| portable | | | 12.7 | |

So the layout is not free: we are about 15% slower than the sketch in its own lanes at 2^21, and 35% at 2^16. We pay
that for 210 MiB of tables and a fifth of every column. In a payments slice the transforms are about 23% of the time.

On a shared Xeon guest 2^21 takes 74 to 80 ms, and 10.5 to 11.7 ms on 8 threads: 6.8 to 7.5 times faster. At 2^16 four
threads gave 1.8 to 3.0 times in the median and 2.4 to 4.8 between best runs, on a host too busy to say more.

### What gained nothing

All on Zen 5 at 2^21, best runs, against 45.2 ms. They are behind switches in commit f997845.

| Tried | ms |
|---|---|
| Two products in lockstep, as the sketch had | 45.6 |
| One layer a pass, two butterflies in lockstep | 44.9 |
| Lockstep, and the tile on a huge page | 45.9 |
| That, with streaming stores in the second pass and prefetching 16 rows ahead | 44.6 |
| That, with streaming stores in both passes | 44.1 |

Streaming stores also cost about 10 to 20% at 2^16 on the Xeon, so 2% did not earn them a second path.

Our wrong guess was that memory would be the bottleneck. A layer of eight elements takes 8.3 ns at 2^21 and 8.3 ns
at 2^16, which fits the cache. What is left is the carries, sums and conversions around the multiplications.

The first figures from Zen 5 were twice too slow, and sent us looking for stalls: another benchmark shared the core.

### The portable backend

It runs the same two passes on arkworks' products. Arkworks' sums branch on each borrow; sums without branches took
2^16 from 19.5 to 15.3 ms on the Xeon.

### Left to gain (estimates)

- About 9% of a pair: an interpolation's last pass and the next evaluation's first take the same strips, and could share a tile.

## Pointwise formulas

*2027-01-04.* Besides its transforms and MSMs a slice takes some 150 products a row. The prover should state each formula once, as
the spec does, and know nothing of lanes or lazy bounds. And formulas must be fused: on Zen 5 one product of two columns
of 2^21 takes 10.4 ms from memory to memory, against 4.4 ms in the cache.

### The options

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

### Figures

BN254, 2^21 rows, medians in ms, from the example `polynomials` of the first prover (today, `cargo bench -p tutti-kernels`). The floor is the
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

### What we found

- **The column sums were on the stack.** The first interpreter took 290 ms for the 30 products on the Xeon. One index
  that the compiler could not see to be constant kept all the sums in memory. Without it, and with squares: about 200 ms.
- **Memory and multipliers took turns.** Each load asked for its next tile, which is a burst of 32 cache lines that the
  core has to wait out. Now each sum asks for a share of the lines in step with its cost. The gate on the Xeon, best
  runs: 151 ms with no prefetching, 110 from the loads, 79 from the sums.
- Prefetching two tiles ahead (88 ms) and streaming stores (83 ms) were no better. They are in commit 3fe4de5.

### Recurrences

A running product and a division are cut into segments of 512 rows, one to a lane. One sweep finds each segment's
effect and a second writes it. That is twice the products of a plain loop, even in the portable backend on one thread,
and in return there is one algorithm for lanes, threads and both backends.

### Memory

On the workers' virtual machines the first touch of memory costs about 2.3 s a GiB, so a new column of 64 MiB costs three
transforms. Freed columns are kept by length and not unmapped, and `Column::warm` touches them before the first batch.
A process therefore holds as many columns as it ever needed at once, until `release_spare_columns`. Since a worker began to serve several
circuits, the pool also [frees spare columns of other lengths](slice-memory.md#four-columns-a-slice) before it grows.

### Testing

Random graphs of 60 operations run on both backends and both fields against plain arkworks, over lengths around each
boundary. Their inputs include 0, 1, p − 1, and the elements whose Montgomery forms are 1 and p − 1, which are the ones
that reach the lazy bounds. The bounds are argued in comments and tested, not proved.

## A second pass

*2027-01-05.* On an Emerald Rapids core, transforms and formulas both run two vector operations a cycle, which is its limit, so little was left.

| Tried, and kept | Time against before |
|---|---|
| The butterflies prefetch the next strip | 0.98 to 1.00 at 2^19, and 0.95 to 0.97 at 2^18 |
| And a value that is small enough is not reduced in place of a product with one | 1.00 at 2^19, and 0.93 at 2^18 |
| A formula's sums take two vectors in lockstep | 0.95 for a long chain of products, but 1.04 for short formulas of many columns |
| Lookups load straight into lanes, and are prefetched | reading inputs went from 3.2% of a slice to 2.5% |
