# Any circom circuit is cut into slices as it is

*Begun on 2027-01-04, and last changed on 2027-01-08.*

**Setup sorts a circuit's constraints by their highest wire and cuts at any row, and a batch carries only the values that the rows
do not determine.** So a circuit needs no rewriting, and a batch is some hundreds of times smaller than its witness. The price is
that the whole witness is computed once, outside the cluster, [unless the circuit is made of steps](circom-in-the-cluster.md), and that every slice has fixed columns of its own. Before the
cut, its constraints are [lowered to Plonk rows](#circoms-constraints-are-lowered-by-linear-algebra).

Below, the *cadence* is how often a batch is expected.

## The problem

At first the cluster split only circuits that were written as a small repeated step. Three real circuits of three
were refused, a step larger than a slice needed a larger machine, and every node and every `pack` lowered the step again:
104 s for a 30 s proof. Yet the protocol allows any wiring between slices. What was missing was a cut, and a way to get
each worker its part of the witness.

## The cut

The share of variables that cross between slices of 2^18 rows, from a throwaway prototype:

| | zk-email | MACI | A rollup |
|---|---|---|---|
| in the file's order | 34% | 17% | 20% |
| **sorted by highest wire** | 6.0% | 0.1% | 1.9% |
| METIS | 0.29% | 0.005% | 0.10% |

circom numbers wires component by component, but writes the linear constraints last, and sorting undoes that. METIS
leaves far fewer links, but that shrank a batch by only 1 to 32%, and the prover hardly notices links: 1.5 million of them
cost a slice 7%. So there is no partitioner.

The sorted constraints are lowered to Plonk rows in *runs* of consecutive constraints, one run to a core. Inside a run they keep
the file's order. In sorted order the lowering removes other wires, leaves some that no single row fixes, and made the rollup's
batch 26 times larger, with the same rows. Nothing else shows that, so the tests bound the batch's size.

**Where a run ends.** Lowering cannot remove a wire that two runs share, nor follow a constant through it. The prototype found
that runs of 2^16 cost at most 1.5% more rows, so we took those (fdfa2bc). Then our own rollup, whose signature checks
have long chains of constants, lost 3.2%. Now a run has 2^16 to 2^17 constraints, and ends where the fewest wires cross.
That is a count over one array, and it finds the ends of large components.

| Rows | In one run | Runs of 2^16 | **Ended where few wires cross** |
|---|---|---|---|
| MACI | 998,359 | +1.5% | +0.04% |
| zk-email | 2,941,637 | +0.17% | +0.15% |
| 128 signed tree updates | 2,939,010 | +3.2% | +0.004% |

Two more changes were for time. Remembering inverses, with less copying beside it, took a third off the lowering (111 s of
CPU to 75, for all six test circuits). And a sum of 8,000 products took 7.2 s, since each try to remove a wire rewrote the
whole sum. Leaving sums of over 1,024 terms alone made that 0.09 s, with the same rows.

The prototype filled slices with whole equations, which needs a rule for a sum that is longer than a slice. We cut at any row
instead, and let a partial sum cross like any other variable. For that, a long sum is now added up in a chain and not a
tree, so that a cut crosses one partial sum and not a hundred.

## The witness

| What a batch could hold | The rollup's 4.6M rows | |
|---|---|---|
| the `.wtns` | 207 MB | 12 GB at 2^28 rows, too much for the ledger |
| the same, packed short | 32 MB | still 1.9 GB there |
| the circuit's inputs | small | every worker would run the whole circuit's wasm |
| **only what the rows do not determine** | 162 KB | chosen |

Setup plans each slice: solve any row with one unknown, and when none is left ask for one *hint*, a bit if possible. The
prototype's `pack` ran the same plan. Ours does not need to: it only has to know which wires are hints, and for each division
whether the divisor is zero, which is a comparison of one wire with a constant. So `pack` reads no rows at all.

`pack` checks the R1CS itself, which the keys hold in a sixth of its bytes. Checking the rows would have been free in the
prototype, but a row has no name that the circuit's author knows, and a wrong value in a wire that lowering removed would
pass. Signals' names are in the keys too, at a sixteenth of the `.sym` or less. The other choice was to remember the file's
path, which would fail on any other machine.

## Steps

A circuit that repeats one step now has that step lowered once, and its rows are repeated with the state's wires renamed.
The cutting, the hints and `pack` are the same as for any other circuit.

So slices of steps no longer share one template. Who runs the steps is [a decision of its own](circom-in-the-cluster.md).

## Is it sound?

A missing link passes every test with an honest witness. So two tests are dishonest:
- In a field of 7 elements, random circuits are written as `.r1cs` files and set up with runs of 1 to 30 constraints and
  slices of 4 to 16 rows. The test joins the stored cells by the permutation alone, tries every assignment, and requires
  exactly the R1CS's statements. The same is done for a chain of steps, with its count.
- On MACI, zk-email and circomlib, each slice in turn is swapped for that of a second valid witness, and must break a copy.

We checked the first test by breaking the setup in eight ways: no links for variables inside a run, none for a long
cycle, none for one wire, a shared wire taken for private, a cut off by one row, a count that need not start at zero, one
that may end there, and a switch that need not be a bit. It caught all eight.

## Figures

BN254, on a 32-core Xeon with IFMA that others kept at a load of 40 to 90, so the seconds of CPU say more than those on the
clock. Setup and `pack` had 8 threads. `bench/circom/` has the scripts.

| | Constraints | Setup without points: s; of CPU | `pack`: s; of CPU | Batch, against its `.wtns` |
|---|---|---|---|---|
| MACI | 1.46M | 4.4; 11 | 0.6; 0.6 | 63 KB, 1/737 |
| zk-email | 1.57M | 5.9; 20 | 0.6 to 0.8; 1.7 | 110 KB, 1/448 |
| 128 signed tree updates | 5.67M | 9.9; 43 | 1.3 to 1.5; 3.4 | 221 KB, 1/822 |
| 69 tied copies of MACI, in `tmpfs` | 100.6M | 178; 758, in 2.3 GiB | 15; 44 | 4.7 MB, 1/683 |
| 160 steps of SHA-256, with their states given | 5.06M | 12; 8 | 2.7 to 3.0, and once 11; 15 | 284 KB |
| the same without the states | | | 14, and once 29; 15 | |

Before the lowering was made faster, the 100 million took 203 s and 1,301 s of CPU. A worker starts in 0.01 s and 22 MiB
with those keys, as with those of a small circuit, and a coordinator in 0.05 s. 23 tied copies of zk-email, 67.8M rows in 259
slices, were proven and verified by 16 workers on that crowded host, in 111 s.

One slice of 2^21 rows, on a real worker with one thread and `--memory 2048`, in seconds of CPU. The two ran side by side.

| Batch | 1 | 2 | 3 | 4 | 5 | Peak |
|---|---|---|---|---|---|---|
| payments | 16.9 | 22.5 | 18.5 | 20.9 | 20.8 | 1,912 MiB |
| two copies of MACI | 27.0 | 23.2 | 18.4 | 23.1 | 21.4 | 1,958 MiB |

That is 1.00 to 1.11 times, but for the first batch. It probably includes the warming of caches, which a slice with a template of its
own can only begin once it is placed. zk-email's first slice peaked at 2,021 MiB.

Later we ran the two in turns on three quiet Zen 5 machines, three times on each, with ten copies of a smaller MACI. Payments
took 9.1 to 10.8 s and MACI 9.1 to 12.2: 1.05 times on average, and 0.94 to 1.23 pair by pair, with three of the nine pairs
over 1.1. MACI peaked at 1,943 MiB.

**A worker went over its budget.** One that served both of zk-email's slices of 2^21 rows in turn peaked at 2,075 MiB of
2,048. We guessed that the allocator kept the lists that decoding outgrows, and counted them twice, which changed nothing.
The cause was glibc's threshold for giving a block pages of its own. That rises whenever such a block is freed, up to
32 MiB, and from then on a slice's tables of 8 MiB come from each thread's heap, and stay there once freed. Setting
`MALLOC_MMAP_THRESHOLD_` showed it. No count can foresee what the heaps keep, so the worker now fixes the threshold at 1 MiB.

| | Before | After |
|---|---|---|
| That worker's peak, MiB, in 8 runs and 9 | 1,809 to **2,187**, and over 2,048 in four | 1,628 to **1,986** |
| Its CPU for a slice, s, in 6 runs each | 12.7 to 14.2 | 12.5 to 13.8 |
| A payments slice of 2^18 rows, ms, in 9 runs each | 1,000 to 1,117 | 984 to 1,086 |
| … of 2^16 rows | 284 to 324 | 280 to 332, and 4% more on average |

## One circuit on 32 machines

23 copies of zk-email, tied into one circuit, are 36 million constraints and 67.8 million rows. Given `--workers 32`, setup cut them into 259
slices of 2^18 rows. On 8 quiet Zen 5 cores it took 48 s and 1.6 GiB with test keys, and `pack` took 2.4 s to turn a `.wtns`
of 1.1 GB into a batch of 2.6 MB. For 64 copies, 100 million constraints, lowering and cutting took 84 s, all of setup
120 s and 3.2 GiB, and `pack` 6.8 s.

Each of 32 workers had a machine with one Zen 5 core, and fetched its slices' rows from a web server. From empty disks they
admitted batches after 12 s. The batches took turns between two witnesses. The commit is aca5470, the results are
`tied-circom-*` in [bench/results/fleets](../bench/results/fleets), and the frozen verifier accepted every receipt.

| | Wait, s |
|---|---|
| calm | 8.7, 7.7, 7.9 |
| a worker killed at 12%, 30%, 70% and 93% of a calm wait | 8.4, 8.7, **8.8**, 8.1 |
| one paused, slowed or hung | 8.8, 8.6, 9.0 |
| two killed; the leader killed; two frozen | 9.0, 8.5, **9.2** |

Setup had said to expect 17.2 s. It assumes a Xeon's speed and full-size values: here a slice took 0.8 s, and one of
payments 1.05.

**Beside snarkjs 0.7.6**, on four signed tree updates (177,000 constraints), with all cores, in turns. snarkjs's Plonk
was too slow to time on a larger circuit. Its proofs hid the witness, and ours did not [yet](hiding.md). Our setup did not yet run in
[constant time](bugs/setup-time.md).

| | Setup | Three proofs, s | Their CPU, s | Memory |
|---|---|---|---|---|
| `tutti prove` | 2 s more | 1.9, 3.4, 2.0 | 7.9, 3.4, 7.0 | 0.2 GiB |
| `snarkjs groth16 prove` | 22 s, after a ceremony | 6.8, 12.3, 4.5 | 34, 37, 31 | 2.9 GiB |
| `snarkjs plonk prove` | 54 s, after a ceremony | 360, 347, 443 | 495, 462, 498 | 6.1 GiB |

## Left out

- A slice's cost is guessed only from whether it has a fifth power. Slices of bits are cheaper still.
- A circuit whose wires are numbered without locality is cut correctly, but with many links and a large batch.
- Asking for hints greedily is not optimal, and a run of bits is sent although its sum would give it: 0.02 bytes a row.

## circom's constraints are lowered by linear algebra

*2027-01-04.*

**A circom circuit's R1CS becomes Plonk rows through a few moves that cannot change what is provable, with no pattern matched
against a known library.** Poseidon then takes 164 rows, where snarkjs takes 601 and our hand-written gadget 157. The price is a
compiler that soundness depends on, which we test by exhaustion over a small field.

A rollup brings a circom circuit, and pays for every row that we make of it. A constraint multiplies two
sums of any length; a row has three wires. The plain way, a row for each addition, makes 601 rows of a Poseidon step
that we write by hand in 157. Our fifth-power selectors would then cost these users two MSMs a slice and give them nothing.

### The passes

Rows for one step of each test circuit, on BN254. Ours include a few rows for padding; snarkjs's do not.

| | Poseidon | EdDSA | Merkle tree | SHA-256 |
|---|---|---|---|---|
| constraints (`--O1`) | 518 | 8,089 | 12,874 | 31,596 |
| snarkjs 0.7.6's Plonk, the better of `--O1` and `--O2` | 601 | 19,550 | 16,386 | 110,660 |
| a row for each addition, equal factors shared | 608 | 21,103 | 15,977 | 110,635 |
| + x², x⁴, x⁵ become one term; a factor is reused in its own constraint | 446 | 20,887 | 12,385 | 90,677 |
| + eliminate a wire where that saves rows, in 8 sweeps | 278 | 17,981 | 8,708 | 73,683 |
| + a basis of minimal span | 164 | 17,681 | 6,092 | 73,683 |
| **+ eliminate from a work list, not in sweeps** | **164** | **10,119** | **6,092** | **73,683** |
| the same from `--O2` | 164 | 10,873 | 6,235 | 76,409 |

**Minimal span.** The hand-written Poseidon rests on one fact: an S-box's input is affine in x and x⁵ of the last few
before it, so the other lanes need no rows. The obvious way to get that for circom is to recognise circomlib's template
and swap ours in. That trusts a pattern match with soundness, and misses any other hash. But the fact is only linear
algebra. Eliminate the lanes; order the S-boxes by how many others each depends on; cancel each equation's oldest terms
with the equations before it. That gives **164 rows, with padding and a counter, against 157 for the hand-written hash
alone**. It knows nothing of Poseidon, and gets the same from `--O2`'s dense sums, which took 1,878 rows without it.

**A wrong guess.** We took 8 sweeps of elimination to be plenty. Then EdDSA from `--O2` came out at 10,873 rows against
17,681 from `--O1`, which should not happen if we can do all that circom does. `--O1` leaves chains of constraints whose
values are all constant, and a sweep follows such a chain only while it runs in the file's order. A work list follows it
to the end.

**No gain.** Also taking the eliminations that save nothing, in the hope that they open others, moved every count by
under 0.4%, both ways. Allowing a wire 1,024 users instead of 32 changed none.

### Soundness

A lowering that drops a constraint passes every test with honest witnesses. So each pass is made of three moves that
cannot change which statements are provable (`lower/mod.rs`), and heuristics only choose among them. And the test is by
exhaustion: over a field of 7 elements, 3,000 random circuits rich in S-boxes and near misses are lowered, every
assignment of the rows is tried, and the set of provable statements must equal the R1CS's. We removed five of the
passes' guards, one at a time. The test caught four, and the fifth once any wire could be public.

We read the `.r1cs` ourselves, in 100 lines, to bound every allocation by the file's length and to refuse custom gates,
whose constraints are not in the R1CS.

**The test hardly reached the minimal span.** Its random circuits seldom had *lanes*, the elements of a hash's state, that pass
between S-boxes. A second generator now builds small hashes, in which a lane is sometimes multiplied or made public, and the test
requires that more than half of them are rewritten. We then broke the pass in seven ways: a public, a multiplied or a raised wire
taken for a lane, an equation dropped in two places, the lanes not eliminated first, and a remembered answer used for other lanes.
The tests caught all seven.

### Part-filled batches

A circuit of *steps* repeats one step a fixed number of times, and a batch may have fewer.

| Option | Why not |
|---|---|
| only full batches | a rollup on a cadence never has one |
| the author writes a step that does nothing | that is rewriting the circuit for us |
| multiply every constraint by a switch | raises the degree: about a row more for each product (estimated) |
| **keep the step on, and switch only its ties to the state** | chosen: a few rows a step |

A spare slot needs some valid step, and the batch always has one: its first. The wasm runs once for all the
spare slots. The switch is added as R1CS constraints before lowering, so it needs no proof of its own beyond three
equations.

**A mistake.** At first a proof said only "at most n steps", and we left the counting to circuits that care. But "at most"
includes none, so a step that checks a preimage and passes its state on unchanged could be "proven" without the preimage.
Now the count is a public input and is at least one, for one more row a step, and such a step is refused.

*2027-01-05.* **Spare slots are padded on a timer too.** A spare slot costs as much as a real one, and its state is unknown until
the seal. So with half of the slots spare, half of the slices did no early work. The rows always allowed any slot to be spare, so only
the packer changed: it takes [the payments' timer](batch-format.md#a-batch-that-does-not-fill). Unlike a payment, a step has no
built-in valid case, so a batch cannot be padded before its first step. We tested which slices come early, and did not time it.

### Values that belong to one batch

*2027-01-05.* Every public input of a step was a part of the state, and the cluster demands that the state carries over. So a
step could not take a challenge or a block's time, or publish a total of its batch.

| Option | Why not |
|---|---|
| keep them in the state, and rewind in every batch | that turns the check of the chain off |
| a second state, whose first and last values are both public | each verifier must remember to check the first, and pays gas for it |
| outputs that are summed over the steps | a sum cannot make a hash, or evaluate a polynomial |
| **constants that all steps share, and accumulators that start at zero** | chosen: a constant takes no rows, and an accumulator as many as a value of the state |

circom numbers public signals as they are declared, and only the `.sym` file says which is which. With the two outputs declared
the other way round every constraint would hold, and the keys would chain the wrong one. So setup demands that file for such a
step, and checks the order. The test in a field of 7 elements covers both kinds of value.

### The wasm

circom compiles a circuit's witness calculator to WebAssembly. [Workers or `pack`](circom-in-the-cluster.md) run it. Its
time is bounded by wasmtime's fuel, so that a step is refused on every machine or on none. That costs about 20% (EdDSA: 39.5 and
39.9 ms a step with it, 31.0 and 34.2 without, alternately on a busy host). Each step gets a fresh instance, so no result depends
on which steps ran before it.

## Rows and times of some circuits

| Unmodified, from npm | Constraints | Rows | `.wtns` | Batch, with slices of 2^18 rows |
|---|---|---|---|---|
| MACI's `ProcessMessages(10,3,2,2)` | 1.46M | 1.00M | 46 MB | 63 KB |
| zk-email's `EmailVerifier(640,768,…)` | 1.57M | 2.95M | 49 MB | 110 KB |
| 128 signed tree updates, from circomlib | 5.67M | 2.94M | 182 MB | 221 KB |

These counts are of `fdfa2bc`.
At `aca5470`, a circuit of 36 million constraints, made of 23 tied copies of that zk-email, took 8 s on 32 machines of one Zen 5 core, and
at most 9.2 s while machines failed.

**With circom 1, compile with `-f`.** Its optimiser leaves long sums, which are free in R1CS and dear in Plonk. These are circom 0.5.46
and circomlib 0.5.5:

| Rows | With `-f` | Without |
|---|---|---|
| Poseidon of 2 inputs | 160 | 1,927 (12 times) |
| a change to a sparse Merkle tree of 10 levels | 6,109 | 45,196 (7.4 times) |
| an EdDSA-Poseidon check | 10,113 | 12,243 (1.2 times) |

| A step of, with circomlib's templates | Constraints | Rows |
|---|---|---|
| Poseidon of 2 inputs | 518 | 165 |
| an EdDSA-Poseidon check | 8,089 | 10,120 |
| a change to a sparse Merkle tree of 10 levels | 12,874 | 6,093 |
| SHA-256 of one block | 31,596 | 73,684 |

For a circuit that is not made of steps, more workers shorten none of this. The wasm was timed on a busy host, before `c7ea23f`, and `pack` on Zen 5, at `aca5470`.
The second column is scaled from the first, and was not run.

| | Measured | For 2^28 rows |
|---|---|---|
| circom's wasm, on one core | 2 to 8 s for 2^21 rows | 4 to 17 minutes |
| the `.wtns` file | 207 MB for a rollup of 4.6 million rows | 12 GB |
| `tutti circom pack`, on 8 cores | 2.4 s for 68 million rows | 10 s |

These figures are for [the example rollup](../examples/circom-rollup/README.md), whose step has 32,959 rows, on BN254. They are from
`bench/circom/share.sh`, on one core of a Xeon with IFMA that other work kept at a load of 60 to 130 on 32 cores. Each range is over four to eight batches.
63 steps are 2^21 rows, which is one machine's share of 2^30 rows on 512. No fleet of that size was run.

| 63 steps | Run by `pack` | Solved by the worker, with `--skip-asserts` | Run by the worker's wasm |
|---|---|---|---|
| the client's CPU | 14 to 17 s | **0.02 s** | 0.02 s |
| the batch | 185 KB | 127 KB | 127 KB |
| the worker's CPU for the witness, beside 16 to 20 s for proving | 0.9 to 1.1 s | 1.6 to 2.0 s | 12.0 to 12.7 s |
| from the batch to the receipt | 18 to 21 s | **18 to 21 s** | 31 to 32 s |

For 2^30 rows, `pack` reads 146 MB of JSON and writes a batch of about 66 MB. That takes 2.3 to 4.7 s, with 4 s of CPU and 750 MB of memory. So expect **about 25 s from the
inputs' file to the receipt** on 512 such cores with `--skip-asserts`, and 35 s by the wasm. `tutti size --circuit step.r1cs --steps N` has the wasm's time in its forecast. Given
`--workers` and `--row-time`, it answers in about 5 s for any N.

Real keys for that many steps take about 6.5 hours of CPU, spread over all cores. They fill 85 GB, and setup needs 20 GB in `TMPDIR`. These three figures are scaled from 63 steps.
