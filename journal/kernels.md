# Our own kernels, in Rust

## The problem
A slice of 2^21 rows takes about ten MSMs and sixty transforms, on one core, and the whole proof has a minute. We timed
the libraries before writing anything. The best needed 9 s for one MSM, so no prover built on them could meet that.

## The options
Best times on one core of a Zen 5 guest at 3.25 GHz, on BN254. The sketch was a throwaway program in AVX-512 IFMA.

| | Product, ns | MSM 2^16, ms | MSM 2^21, ms | NTT 2^21, ms |
|---|---|---|---|---|
| arkworks 0.6 with `asm` | 16.0 | 387 | 16,151 | 870 |
| halo2curves 0.10 with `asm` | 14.2 | 295 | 9,045 | 749 |
| mcl 3.06 (few runs) | 19.6 | 362 | 16,244 | |
| The sketch, in `std::arch` | 2.3 | 30.3 | 767 | 48 |
| The sketch, with two loops in generated assembly | | 24.5 | 642 | |

We found no library that does BN254 in IFMA; mcl's is for the BLS12 curves. Constantine was not measured.

## The choice
Our own kernels in eight IFMA lanes, picked at run time, with arkworks as the oracle in tests and under the
[fallback](fallback.md). They are in Rust with `std::arch` and no assembly, since the whole system is to be Rust. We
expected that to cost a fifth of an MSM. In the end [our MSM](msm.md) matches that assembly on Zen 5, and is 5% behind
it on a Xeon.

One generic field serves both curves: five limbs of 52 bits for both scalar fields and BN254's base field, and eight for
BLS12-381's. Its constants are worked out at compile time from arkworks' modulus, so none is typed in.

## What it costs
- `unsafe`, all in this crate. The lazy bounds are argued in comments and tested at their edges, not proved.
- The time depends on the scalars. That is harmless while proofs are not zero-knowledge. Key generation's scalars are
  secret, so run `tutti setup` on a machine that nobody shares.
- The kernels are tuned for Zen 5. They run on Intel's processors with IFMA too, at about half the speed on the shared
  Xeon guest that we had.
