# Multiplying a table by secrets

## The problem
A contribution multiplies each of 2.5·2^30 points by a secret of its own, and finalising does 13 multiplications for each
point. The protocol's budget is 5.9 µs for one on BN254, from a batch-affine trial. A contributor's must also take the same
steps and touch the same memory for every scalar. Arkworks branches in every field operation, so none of it would do.

## The options
Both halve the scalar by GLV, and use 32 odd signed digits of four bits for each half. Counts are in field products.

| | Products | Also |
|---|---|---|
| Batch-affine | about 1,250 | A blinded inversion at each of 190 steps. To hide those, a batch's tables outgrow the L1 cache, and each digit reads a whole table. |
| **Jacobian, with a table that shares one Z** | about 1,470 | All in registers and L1. One inversion for 2,048 points, by Fermat's power, which needs no blinding. |

We built only the second, and expected 7.8 µs. It took **4.9 µs** on BN254 and **10.2 µs** on BLS12-381, under the budget, so
the first was never tried. Five-bit digits came to the same count as four. The FFT's twiddles are public, and a sparse
recoding would save it about an eighth, but that would be a second multiplier.

The formulas are written once, over a small trait of lanes that each backend implements. Fastest and slowest of nine runs on
a busy machine, in microseconds for each point (`cargo bench -p tutti-kernels -- 64th`):

| | IFMA | AVX-512F | AVX2 | portable |
|---|---|---|---|---|
| Multiply, BN254 | 4.9 to 5.2 | 12 to 16 | 34 | 42 to 72 |
| Multiply, BLS12-381 | 12 to 18 | 27 to 48 | 48 to 49 | 99 to 162 |
| Decompress, BN254 | 1.4 to 1.5 | 3.5 to 3.6 | 6.1 to 6.4 | 12 |
| Decompress and check the subgroup, BLS12-381 | 8.0 to 14 | 21 to 38 | 39 to 69 | 81 to 131 |

## What keeps it constant-time
- **No digit is zero, and no half has a sign.** Rounding each lattice coefficient up or down by its parity makes both halves
  odd, and an odd number is a sum of odd digits. So there is no correction at the end.
- **A digit picks its point by blends** over the whole table. Even the masks are computed, and not looked up.
- **The formulas have exceptions**, which leave Z zero. Those points are done again by arkworks, in variable time. A random
  scalar meets one with negligible probability. That fallback would also hide a kernel that was wholly broken, so one test
  asserts that random scalars never reach it.
- The few single points, in G2 too, use the complete formulas, on field arithmetic without branches.

This rests on the source. Nobody has examined the compiled code for branches, or measured its timing for leaks.
