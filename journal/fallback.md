# The portable MSM

Most processors without IFMA now run [lanes of doubles](lanes.md). This code serves the rest, and the rare additions.

## The problem
One binary must run on any x86-64 processor and build on aarch64. Without IFMA the prover must still be no slower than
halo2-axiom, whose field arithmetic is assembly.

## The options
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

## The choice
The scheduler, digits, plan and key generation are the same code on both backends. Only the batch of additions has a
portable twin, of some 60 lines. We needed that twin anyway: the vector code hands it any batch with a doubling, a
cancellation or a point at infinity. With it, the whole prover at 2^16 rows took 2.8 s against halo2-axiom's 5.8.

Points are stored in the vector backend's Montgomery form, so that a key is the same file everywhere and loads with one
copy. To arkworks those words are the coordinates times 16 (2^32 on BLS12-381). A slope does not see that scale, and
only its square needs mending, with two doublings on BN254 and a product on BLS12-381.

## A wrong guess
We expected a quarter from a product of our own, inlined and kept in registers. It gave about 5%, on a crowded machine,
which is not worth a second field arithmetic.
