# What a backend is

## The problem
With two backends, eight places tested `Backend::current() == Backend::Ifma`, or matched it with a wildcard. A third
backend would have compiled with any of them missed, run portably there, and said nothing. IFMA had also leaked upwards:
`Domain` held its twiddles, the size of the MSM's scratch was counted in its limbs, and the trait `Scalar` named its
modulus. And `msm`, `formula` and `scan` imported the backends that imported them.

## The options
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
