# The transform, and how a column lies in memory

## The problem
A slice of 2^21 rows takes some 60 transforms on one core, in 2 GiB. With arkworks each takes about 800 ms. An earlier
sketch in eight IFMA lanes was twenty times faster, but it kept polynomials in lanes at 40 bytes an element, needed
105 MiB of tables for each direction, and had no cosets and no threads.

## The layout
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

## The algorithm
The input is a matrix of 1024 by 2048. Each pass takes eight neighbouring columns into a tile in the second-level
cache, one to a lane, so that all lanes share each twiddle and a product costs 60 IFMA instead of 100.

- **Natural order is free.** We had planned an unordered form for coefficients, to skip the bit reversal. But the
  reversal happens inside the tile, and the transposition rides on the first pass's stores.
- **Tables are 232 KiB**, for both directions and every coset. The inverse is the forward transform read backwards.
  The twists between the passes are a running product, which costs 60 IFMA more than a table of them would.
- **A coset** is one more product in the first pass's loads or the last pass's stores. Forwards it hides behind the
  wait for memory. Backwards it costs 10%.
- **It is out of place**, which is what the prover wants: it nearly always keeps the input.

## Figures
BN254, one core, medians in ms, from the example `polynomials` of `a6db99d`. Today `cargo bench -p tutti-kernels -- ntt` times them.
The floor is this algorithm's IFMA count times the time of one IFMA, measured in the same run.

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

## What gained nothing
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

## The portable backend
It runs the same two passes on arkworks' products. Arkworks' sums branch on each borrow; sums without branches took
2^16 from 19.5 to 15.3 ms on the Xeon.

## Left to gain (estimates)
- About 3%: twist with two small tables of spread constants instead of a running product.
- About 9% of a pair: an interpolation's last pass and the next evaluation's first take the same strips, and could share a tile.
