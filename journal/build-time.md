# The time to build and to test

*2027-01-08.* A first build took about 50 minutes of CPU, and the kernels alone took 194 of its 244 s. `.ci/run` took 1,330 s on
32 cores. The aims were 25 minutes of CPU, and 12 minutes. **The first aim is missed, at about 40 on a busy host.** **So is the second, at 814 s** from a fresh clone, on a host that was mostly quiet.
The builds and the tests that only compute take the first 415 s of that, the end-to-end tests 126 s, and the other daemons' tests most of the rest. The suite has not been run on two cores since these changes.
`cargo xtask test` and `cargo xtask lint` now end with a table of their steps' times.

## The kernels

`-Ztime-passes`, `-Zllvm-time-trace` and `-Zunpretty=expanded` showed two causes, and neither was the amount of arithmetic.

- **One function expanded to 85,000 lines.** `each!` makes eight copies of its body whatever its range, and `halves` nested four.
  Moving the inner two levels into an inlined function took rustc's front end, which has one thread, from 34 s to 8.
- **Each backend inlined all five jobs on points into one function** of up to 320 KB. LLVM's time grows much faster than a
  function's size, and eight such functions took over half of it. Now each job is a function.

| Split | CPU seconds to build the benchmark | Speed of the jobs on points |
|---|---|---|
| none | 279 | |
| each job (**kept**) | 238 | 2.0% faster to 1.6% slower; 22 of 24 cases are at most 0.7% slower |
| each long loop ([the patch](attempts/finer-point-functions.patch)) | 196 | 3.6% faster to 4.3% slower |

Those are on a busy Xeon with IFMA, and all have the first fix. A speed is the least of about 3,500 samples, old and new running at
once, for three jobs, two curves and four backends. A copy of the old program differed from the old program by up to 2.1%.

**What failed:** the first split put each loop in its algorithm's unit of compilation, apart from the products that it calls.
On a quiet EPYC with AVX2, the build fell from 244 s to 54, but BN254 multiplied 18% slower and doubled 14% slower, in four runs of four.
The loops are now compiled in the backend's module. The kept split has not been timed on that EPYC.

## The rest of the build

CPU seconds for `cargo build --release`, on a busy host, with the finer split:

| | As it is | One unit for each crate, and Cranelift and some parsers at level 1 |
|---|---|---|
| everything | 2,355 | 1,896 |
| `tutti`, which compiles the generic prover for both curves | 474 | 370 |
| `cranelift-codegen` | 230 | 167 |
| `tutti-coordinator` | 176 | 145 |

We kept the profile. The other one misses the aim too, nearly doubles the wait for `tutti`, and would slow the compiling of a
circuit's wasm by an amount that we did not measure. The next gain is to compile the prover once, behind `dyn`, as the kernels are.

## The suite

The lints, the installing of tools, and the builds of the tests, the shipped program and the checked kernels now run side by side.
The end-to-end tests still run alone. The other programs with daemons, the fault runs and the upgrade run four at a time on 32 cores.
With fewer than eight cores, `cargo xtask test` does one thing at a time.

One test of the prover's memory ran its 13 processes in turn, and held the first stage up for 334 to 354 s on a quiet machine. Side by side they take 35 s on a busy one.

With the kernels' changes and all else since `0ae5b47`, `cargo build --release` took 144 s in place of 212 s on a quiet EPYC with AVX2, once each. On that machine 20 proofs of 2^20 rows, on both curves, took 1,130 to 1,263 s of CPU against
1,178 to 1,227 s, in three turns each. That shows no slowing, but cannot resolve 1%.

Two ideas were judged by reading, and not run:

- **The shipped features as the tested ones.** The tests turn on `insecure-unmasked` in the prover, which must never ship.
  Their dependencies also change the features of `syn` and arkworks, so nearly every large crate is built again anyway.
- **cargo-nextest.** With a process for each test, circom's tests would compile one fixture into one folder at once, and the
  ceremony's would each run the Python model. A new machine would also have to build nextest.

## Fewer programs, fewer units and shorter tails

With more code and tests, `.ci/run` grew to 1,116 s: builds 464, the tests that only compute 219, the end-to-end tests 186, and the other
daemons' tests 235. The builds are limited by CPU. Each later stage ended with a few tests on an otherwise idle machine.

The symbols showed where the CPU goes. **The body of an async function is compiled in every crate that awaits the function, and in each of
that crate's units that does.** So every test program of the ledger compiled most of the ledger again, several times.

These are rustc's CPU seconds, once each, on a host with a load of 60 to 110. A star marks an incremental build, which has more units.

| Change | Before | After |
|---|---|---|
| 18 of the ledger's test programs become one, in one unit | 1,095* | 69 |
| the payments' 6 become one | 407* | 117 |
| the scheduler's 15 become one, in one unit | 199* | 33 |
| the benchmarks in the crates' `examples/`, which no test runs, are left to clippy | 484* | 0 |
| the made-up next release takes this release's kernels | 196 | 0 |
| one unit in place of 16: the simulator | 119 | 61 |
| the same: the ledger | 84 | 61 |
| the same: one test program of the ledger | 71 | 36 |
| the same: the guard | 53 | 33 |
| the same: the scheduler | 40 | 37 |

All the tests now build in 4,909 s, against over 7,700*. The programs list the same 1,811 tests as before. No file moved: `tests/main.rs`
names the files, and `cargo xtask tidy` fails if one is missing.

The crates that hold or instantiate the prover's loops keep 16 units, since that host cannot resolve 1%. With one unit, 60 seeds of the
simulator took 1.24 to 1.60 s of CPU, against 1.28 to 1.58 s, in seven turns. Both medians were 1.42 s. No other crate's speed was compared.

The suite's order changed too. What each of these gains was not measured by itself:

- A test that only computes starts as soon as its program is linked, at a low priority.
- One test of the simulator tried 400 seeds in turn, and the first stage waited over 100 s for that test's program alone. The seeds now run side by side.
- Three end-to-end tests that take over a minute, and whose names sort late, now start first.
- Six programs with daemons run at once on 32 cores, in place of four.

**The first build still misses its aim, at about 40 minutes of CPU on that host.** `tutti` takes 527 s, Cranelift 202, the kernels 196 and the
coordinator 192. A lower level of optimisation for `tutti` would slow the payments' witnesses, the setup and the ceremony, which are
instantiated there. Those would first have to move to crates of their own.

## The earlier release, the mutants and the soaks

A review found that CI ran none of these, and that one mutant's patch no longer applied.

- **All mutants share one build.** `xtask/src/mutants.rs` puts a switch around each defence, in a copy of the source. `cargo xtask tidy` fails if a switch no longer fits. Nine patched builds were the design before.
  A switch in the real source, behind a feature, would not rot, but could ship by mistake.
- **Each variant begins with a copy of the shipped program's folder,** so the three are built at once, and compile only Tutti's own crates, at a low level. In one shared folder, cargo's lock would put them in a row.
- **A mutant's run ends at its first expected violation.** The harness otherwise waits minutes for a broken cluster. At a load of about 150, that took `stale-work` from over 280 s to between 31 and 68 s.

Four mutants stay out of CI, since a run can miss them:

| Mutant | Seen, at that load |
|---|---|
| `fencing` | Caught in two runs of three. Its deposed leaders never step down, so a run has only two tries at the race. With the heartbeat's check left in, it was still missed in one run of three |
| `guard` | Caught in five runs of seven. Why the other two lost no write was not traced |
| `epoch-check-alone` | Missed, in one run |
| `combiner-check-alone` | Missed, in one run. No bad proof was published, and proofs still came, through 16 epochs. The harness does not demand a quarantine once enough proofs have come |

The mutant `guard` no longer gives an id out twice, because the coordinators halt the ledger that has gone back. The harness sees that as a broken P8.

At the same load, the soaks took 625 s and 715 s side by side, with the seed 2.
