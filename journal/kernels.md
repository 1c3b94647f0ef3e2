# Our own kernels, in Rust

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**The MSM, the NTT and the vector arithmetic are our own, in `std::arch`, with a backend for each instruction set that is picked
at run time.** In AVX-512 IFMA they are over ten times as fast as the best library that we timed. The price is one crate of
`unsafe`, whose bounds are tested and argued, and three sets of arithmetic to keep equal. [The MSM](msm.md), [the NTT](ntt.md) and
[the backends without IFMA](lanes.md) have their own pages. So does [the field as pairs](pairs.md), with the other adders that we tried on BLS12-381.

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
[fallback](lanes.md#the-portable-backend). They are in Rust with `std::arch` and no assembly, since the whole system is to be Rust. We
expected that to cost a fifth of an MSM. In the end [our MSM](msm.md) matched that assembly on Zen 5, and was 5% behind
it on a Xeon.

One generic field serves both curves: five limbs of 52 bits for both scalar fields and BN254's base field, and eight for
BLS12-381's. Its constants are worked out at compile time from arkworks' modulus, so none is typed in.

## What it costs

- `unsafe`, all in this crate. The lazy bounds are argued in comments and tested at their edges, not proved.
- The time depends on the scalars. That is one of the limits of [hiding](hiding.md). Real keys' scalars are
  secret, so `tutti setup` [uses the ceremony's kernels for them](bugs/setup-time.md).
- The kernels are tuned for Zen 5. They run on Intel's processors with IFMA too, at about half the speed on the shared
  Xeon guest that we had.

## Against blst

*2027-01-08.* With IFMA and no shifted copies, our MSM on BLS12-381 is nine times as fast as that of blst 0.3.17. With AVX2 it is 2.9 times as fast.
The portable backend takes 1.1 to 1.2 times as long as blst.

    cargo run --release --manifest-path bench/blst/Cargo.toml -- 16 18

| CPU ms on one core, median of five turns | 2^16 points | With all copies | 2^18 points | With all copies |
|---|---|---|---|---|
| blst | 1,223 | | 4,040 | |
| `portable` | 1,492 | 1,316 | 4,477 | 4,199 |
| `avx2` | 427 | 360 | 1,402 | 1,255 |
| `avx512` | 292 | 259 | 960 | 860 |
| `ifma` | 138 | 117 | 438 | 401 |

Those are the kernels of `31abc57e`, before [pairs](pairs.md), on an Emerald Rapids guest of 32 cores with a load of 140.
blst's own tables of multiples were not tried.

## What a backend is

*2027-01-04.* With two backends, eight places tested `Backend::current() == Backend::Ifma`, or matched it with a wildcard. A third
backend would have compiled with any of them missed, run portably there, and said nothing. IFMA had also leaked upwards:
`Domain` held its twiddles, the size of the MSM's scratch was counted in its limbs, and the trait `Scalar` named its
modulus. And `msm`, `formula` and `scan` imported the backends that imported them.

| Option | |
|---|---|
| A trait with generic methods, and an enum that forwards each | a `match` for each method; and each crate that uses the kernels compiles them all again |
| The algorithms generic over a backend | one more type parameter on `Msm`, `Domain`, `Formula` and everything in the prover |
| **A trait for each curve, `Kernels<G>`, behind `dyn`** | one `match`; compiled once, in this crate; an indirect call for each job |

Only the last was built. The smallest job lists 256 digits, and most take tens of microseconds, so we did not time the call.
Compiling once matters more than we knew then: the [backend in doubles](lanes.md) takes about a minute.

The jobs and the trait are in `interface`, below both the algorithms and the backends, which is what ends the cycles.
A vector backend has a private constructor that first asks the processor, so holding one is the proof that it can run.

`Domain` no longer keeps a backend's form of its twiddles. Each transform prepares them again, which is a few hundred
constants, and no more than a coset's factors already cost.

`TUTTI_KERNELS` used to ignore any name but `portable`. A typing mistake then measured the wrong backend in silence. Now
an unknown name, or one that the processor lacks, is an error at the start.

## No link-time optimisation

*2027-01-05.* Many Rust programs ship with link-time optimisation (LTO) and one codegen unit, in a profile apart from the one that the
tests use. We expected 3 to 5% from it. Each build below proved a slice of 2^18 rows of payments on one thread, in turn with
cargo's ordinary release build, five times:

    CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 cargo build --release
    TUTTI_KERNELS=avx2 tutti bench --payments 11 --rows-log2 18 --workers 1 --threads 1 --batches 3

| CPU for a slice, in ms: median (best to worst) | IFMA | AVX2 |
|---|---|---|
| ordinary | 1,974 (1,872 to 2,377) | 4,592 (4,496 to 4,639) |
| fat LTO, one codegen unit | 1,859 (1,831 to 1,873) | 4,789 (4,633 to 4,872) |
| ordinary, beside the next | 1,966 (1,941 to 2,058) | 4,787 (4,461 to 5,072) |
| thin LTO, without the optional features | 2,173 (1,915 to 2,530) | 4,594 (4,482 to 5,509) |

That was at aa2b588, on a machine that was busy with other work, so the figures are noisy. Fat LTO was 6% faster with IFMA
by the medians, and 2% by the best runs. With AVX2 it was slower in all five pairs, by 4% in the median, and the machines
with only AVX2 are the ones that have the least time to spare. It made the program 40 MB in place of 55, and its last
step alone took over five minutes of one core. Thin LTO was within the noise.

So there is one profile, with no LTO. The tests, the benchmarks and the fault runs all use the program that users get.
