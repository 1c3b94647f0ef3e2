# How the program is built

## No link-time optimisation

Many Rust programs ship with link-time optimisation (LTO) and one codegen unit, in a profile apart from the one that the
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

## Two features

`circom` and `s3` are on by default. Without them a build takes 295 packages in place of 340, and leaves out wasmtime, which
is the slowest to compile. Such a program says which feature it lacks when it is given a `.r1cs` file, a circom circuit's
keys or an `s3://` URL. `cargo xtask lint` checks that it compiles. The end-to-end tests need both features.

## Property tests have a fixed seed

proptest draws new cases on each run unless it is told otherwise. That finds more over time, but a test can then fail on a
change that has nothing to do with it. `.cargo/config.toml` fixes the seed, and `PROPTEST_RNG_SEED` overrides it.

Five crates each had their own function to damage a decoder's input. They now share one strategy, `tutti_testing::damaged`,
which does every kind of damage that any of them did. The tests of JSON, of a link's frames, of the ledger's files and of
the HTTP API keep their own.

The wider strategy at once failed a test which said that no damaged batch of the `random` circuit is valid. The test was
wrong: a run of 64 zeros can cover both ends of a value that is copied between two slices, and that is another valid batch.
It now allows just that.
