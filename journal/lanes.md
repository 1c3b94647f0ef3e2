# Without IFMA, arithmetic runs in lanes of doubles

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**On AVX2, AVX-512F and NEON, a field element is five signed limbs in doubles, multiplied by FMA, and every limb's range is
checked at compile time.** That is 2.8 to 3.8 times as fast as portable code, which is too slow for a proof in a minute. The price
is a build that takes about a minute, and a third set of arithmetic. [The portable backend](#the-portable-backend) serves all
other processors, and the rare additions.

## The problem

Without AVX-512 IFMA a core needed about 125 s for its share of a batch, and missed the target of 60 s with no fault at all.
That is every Zen 2 and 3, Skylake and Graviton. The [portable code](#the-portable-backend) is one element at a time.

## The options

A throwaway sketch timed a product on BN254, in ns on one Emerald Rapids core. The portable code took 19.1.

| | AVX2 | AVX-512F |
|---|---|---|
| Nine limbs of 29 bits, in integers | 12.1 | 8.8 |
| Five limbs in doubles, with both halves of each product summed as integers (Emmart's way) | 11.0 | 8.5 |
| **Five signed limbs of 51 bits in doubles, with the high halves summed inside the FMA** | **9.5** | **6.5** |

The last needs only the default rounding mode, which is all that Rust allows. We built it once, over a trait `Vector`
that AVX2, AVX-512F and NEON each implement in some 60 lines. BLS12-381's base field takes eight limbs of 48 bits.

## Where it stands

Seconds for one slice of 2^18 rows of payments. The portable code of [the first prover](baseline.md#old-versions) (`a6db99d`), in
its example `slice`, and the new code (the example `share`) took turns on one core. Each cell has the median, and the range of the
runs.

| | Portable, in the first prover | New | Times faster, pair by pair | Target |
|---|---|---|---|---|
| **Zen 3**, which has no AVX-512; three pairs | | | | |
| AVX2, BN254 | 15.5 (14.0 to 17.0) | 5.16 (5.06 to 5.50) | 2.76, 2.81, 3.30 | 2.5 |
| AVX2, BLS12-381 | 25.3 (24.7 to 26.8) | 8.38 (8.34 to 8.67) | 2.92, 2.96, 3.19 | 2 |
| **Emerald Rapids**, forced; five pairs | | | | |
| AVX2, BN254 | 11.2 (10.8 to 16.8) | 3.99 (3.92 to 4.15) | 2.78 (2.63 to 4.28) | 2.5 |
| AVX2, BLS12-381 | 17.5 (17.4 to 17.7) | 6.26 (6.21 to 6.71) | 2.80 (2.61 to 2.82) | 2 |
| AVX-512F, BN254 | 11.2 (11.1 to 11.5) | 2.98 (2.88 to 3.08) | 3.82 (3.61 to 3.99) | 3.5 |
| the same, on a core that other work disturbed | 15.9 (11.1 to 19.0) | 4.86 (4.12 to 5.10) | 3.37 (2.28 to 4.14) | 3.5 |
| AVX-512F, BLS12-381 | 17.7 (17.3 to 19.3) | 4.80 (4.59 to 5.21) | 3.76 (3.59 to 3.84) | |

The Xeon was busy with other work. All figures are of `00a4fb0`, which already had the prover's shifted copies of keys.
Without those, BN254's medians on the Xeon were 2.59 on AVX2 and 3.51 on AVX-512F. On Zen 3, without them and before the
accumulators took turns (below), the pairs gave 2.33 to 2.83 on BN254 and 2.36 to 2.48 on BLS12-381.

A share of seven slices took 29.4 to 30.0 s on the Xeon's AVX2. On Zen 3, seven times one slice is 36 s on BN254, and 59 s
on BLS12-381, which leaves no room in the 60 s.

NEON passes the same tests under qemu. It has never been timed, so it is never picked unless it is named.

## Exactness

At 51 bits a double has room for only eight low halves, or three of the largest high ones. The sketch argued its bounds
by hand, and only for BN254. BLS12-381's scalar field looked too large for five limbs: p is 0.91 R, so a chain of products
does not even stay bounded.

So every limb carries its range, as two plain integers beside its vector. Each operation works out its result's range and
asserts that the result is exact, and a column uses the ranges to decide when to carry. An element that goes to memory is
checked against stated bounds, and comes back with them. No range depends on data, so one run proves a kernel for all
inputs, and the compiler folds all of it away. The same code then serves all four moduli, each with its own carries. In
BLS12-381's scalar field the top limb is simply larger than the others.

What is left to trust is a few steps that a range cannot see, each with its reason beside it: that a low half is what the
rounding left out, and that taking off a quotient leaves a small remainder. Debug assertions check those on real values,
and property tests feed them limbs at the ends of their ranges. The check has raised two alarms, both false: it had
added the ranges of terms that cancel. The MSM gave right answers on its first run.

**The price is compile time.** The crate took 13 s to build, and with this backend 90. Nearly all was LLVM inlining branches
that it would later find dead. With column numbers as const generics it took 50, with a third vector type as well. Making
the function with the target features a method of the closure lets the modules build in parallel.

## Two forms that do not match

- **Points** are stored times 2^260, or 2^416, and a key must stay one file for every machine. Here R is 2^255, or 2^384.
  The sketch converted on load. But a slope does not see the form, and a slope times a coordinate keeps it. So only the
  slope's square needs a shift, inside the reduction that it needs anyway, and nothing is converted.
- **Scalars** are stored times 2^256. A transform is linear and does not care. A formula halves its inputs, which also
  centres them on zero, and doubles its outputs.

## What we tried

An addition on BN254 is about 1,780 vector operations. AVX-512 runs them at nearly two a cycle, which is the limit.
AVX2 waits on its chains. These are best times in ns on Emerald Rapids, for one addition in the cache.

| | One vector | Two in lockstep |
|---|---|---|
| As built | 65.4 | **62.2** |
| Montgomery's five steps in a row, with no jumps | 69.1 | 63.9 |
| Each column's products begun one column early | 65.2 | 63.5 |
| Volatile loads, to hold the compiler to our order, as in [the IFMA code](msm.md) | 67.6 to 70.1 | 62.4 to 64.4 |

**We removed the lockstep (`25a2740`, `51d2532`), and were wrong to.** It gains 5% on this processor, and it makes the
transform a fifth slower and BLS12-381's additions 5%. But this processor has IFMA, and will never run this code. llvm-mca's
models of Zen 2, Zen 3 and Skylake, which look fewer instructions ahead, give the lockstep 6 to 28% in additions and
formulas. So those now use it on five limbs. We have not timed the two against each other on such a processor.

The same models showed a column's two accumulators should take turns, at no cost in operations: 211 cycles to 163 for a layer
of the transform on Zen 3. Summing the low halves in pairs as well added nothing.

The first adder had one chain of products, and we had expected the processor to overlap its steps. It took about as long as our
count of its latency. It now has two chains, like the IFMA code.

## Not built

- Buckets kept in limbs would save a tenth of an addition, by count. Points would then have two forms.
- A transform's twist from two small tables would save 4% of a transform, by count.
- Scalar products between the vector ones might help on Zen, whose integer units have ports of their own.

## The portable backend

*2027-01-04.* This came before the lanes of doubles, when it was all that a processor without IFMA had.

One binary must run on any x86-64 processor and build on aarch64. Without IFMA the prover must still be no slower than
halo2-axiom, whose field arithmetic is assembly.

### The options

An MSM of 2^16 points on BN254, on one core of a shared Emerald Rapids guest.

| | ms | |
|---|---|---|
| arkworks 0.6 | 432 | Projective buckets. Its assembly is on only if the build assumes ADX |
| halo2curves 0.10 with `asm` | 333 | Uses ADX without checking for it, has its own types, and is assembly |
| Our buckets, on arkworks' field (`e70f408`) | 312 to 319 | |
| **The same, with no branch on a borrow** | **266 to 292** | |
| The same, with our own inlined product | 260 | Not kept |

On a Zen 3 guest, which really lacks IFMA, the medians of three runs were 395 to 542 ms for `e70f408`, and 280 to 345
without the branches.

### The choice

The scheduler, digits, plan and key generation are the same code on both backends. Only the batch of additions has a
portable twin, of some 60 lines. We needed that twin anyway: the vector code hands it any batch with a doubling, a
cancellation or a point at infinity. With it, the whole prover at 2^16 rows took 2.8 s against halo2-axiom's 5.8.

Points are stored in the vector backend's Montgomery form, so that a key is the same file everywhere and loads with one
copy. To arkworks those words are the coordinates times 16 (2^32 on BLS12-381). A slope does not see that scale, and
only its square needs mending, with two doublings on BN254 and a product on BLS12-381.

### A wrong guess

We expected a quarter from a product of our own, inlined and kept in registers. It gave about 5%, on a crowded machine,
which is not worth a second field arithmetic.
