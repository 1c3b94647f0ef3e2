# Workers compute the witness of circom's steps, and may solve it from the R1CS

*2027-01-08.*

**If every step gives its state, a batch holds the steps' inputs, and each worker runs its own steps' wasm. With `--skip-asserts` a worker solves them from the constraints,
and the wasm is only the fallback and the judge of a bad step.** The client's CPU falls about a thousand times. A worker's rises by 60%, or by 4% with that flag. The price is that a bad step
is found only after its batch is saved, and that nodes run a user's wasm.

## The problem

[Our rollup on circomlib](../examples/circom-rollup/README.md) takes 32,959 rows a transfer, so 2^30 rows are 32,500 transfers. `pack` took 110 s of CPU for 504 of them.
For all it would take two hours of CPU, and a temporary file of 71 GB, before a proof of 20 s.

## The options

| Who computes the witness | For one machine's share, 63 steps | Why not |
|---|---|---|
| workers run the wasm, and every slice holds whole steps (the first design) | 3 to 9 s, on other circuits | it refused three real circuits of three, and a step larger than a slice |
| `pack` runs every step, and sends hints ([the second](circom.md#the-witness)) | 14 to 17 s on the client | more workers shorten none of it. We had chosen it to have one mechanism, and no untrusted code on nodes. It stays for steps that give no states |
| workers start from the inputs alone | in a prototype, the worst of 32 slices needed 14.7 times its share | the outputs depend on 44% of all the work |
| circom's C++ calculator on workers | 3.3 s, in a prototype | native code, with no sandbox |
| circom-witnesscalc's graph | 1.3 s, in a prototype | it needs circom's source, and fails on big-integer functions |
| **given states; workers run the wasm** | **11 s more than from hints** | the default, since it [keeps every `assert`](#asserts) |
| **given states; workers solve the R1CS** | **0.8 s more** | chosen for `--skip-asserts`. It cannot be the only way: one square root or long division needs the wasm |

The floor for a worker is the solving of its rows, which takes about 0.7 s either way. Proving takes 16 to 20 s, so a perfect solver would gain about 6% more.
In the profile, multiplications and squarings are a third of the executor's time, the sums around them most of the rest, and inversions 5%. We stopped there.

## How it works

A worker turns its steps' wires into the same hints that `pack` would send, and goes on as before. So the gates, the links and the verifying key are unchanged.
The worker knows every quotient by then, so its rows need no inversions.

Setup plans the solver with three rules: a linear unknown, a division, and the bits of a sum. A slice's steps advance together, and share one inversion for each division.
Afterwards every constraint is checked.

**The solver must never choose an output.** It would solve more circuits if it took the given `step_out` as known. But an output that no constraint ties down would then be whatever
the client says. So it derives the outputs, and compares. At a divisor of zero it goes on only in two cases: another constraint with the same factor then gives the wire, or nothing
else reads the wire. Together those are `IsZero`. Otherwise the wasm decides. A test tries 20,000 random circuits in a field of 7 elements, and compares each solved output with all
that the constraints allow. One case is left: 254 bits with no alias check can split a number in two ways, and the solver takes the way that `Num2Bits` does.

**Every worker must get the same bytes.** The choice between solver and wasm is made for each step, not for each slice, since a step at a cut is run for two slices. The plan and the
fuel are in the keys. A batch has one form throughout, since the solver and the wasm may differ on a wire that nothing reads.

**A wrong state must not cost the leader a whole batch.** A slice has the state after each of its steps, so it refuses by itself, and the leader checks only that slice.
A bad signature among 63 steps failed its batch in 10 s. Most of that is the leader compiling the wasm, once for each of its two checks.

**An input that the compiler removed turns the solver off.** With `copy === step_in[0]`, circom drops the wire of `copy`, and only the wasm sees a wrong value. The files do not tell such
an input from an unused one.

## Asserts

The solver was the default at first. We reasoned that an `assert` on a signal binds no dishonest prover, so that skipping one loses nothing. But an honest operator may count on it to stop a bad batch,
and a batch that `pack` used to refuse was now proven. A proof cannot be taken back.

| Option | Outcome |
|---|---|
| Setup looks for an `assert` in the wasm, and allows the solver if there is none | circom 2.2.3 compiles `assert(a == 8)` to the same instructions as the check of a `===`, and nearly every circuit has the latter |
| The same, for a wasm compiled with `--sanity_check 0` | We had expected that to drop the checks of `===`. The wasm was the same, byte for byte |
| Setup reads the source, at the line that each check names | The wasm names no file, and setup has neither the sources nor their include paths. Not built |
| Setup tries random inputs | An `assert` may fail for one value only. Not built |
| **The wasm by default, and the solver if the batch asks** | Chosen. By the figures below, the default takes 31 s where the solver takes 19 s |

The choice is in the batch, and not in the keys, so that changing it needs no new setup. Forecasts and time limits assume the wasm.

## Figures

BN254, on a 32-core Xeon with IFMA at a load of 60 to 130. `bench/circom/share.sh` ran the three side by side, twice, with four batches each time. The wasm's column is from the second time,
and its circuit has one unused input.

| 63 steps, one worker with one thread | `0ae5b47`, where `pack` ran the steps | Wasm on the worker | **Solver** |
|---|---|---|---|
| `pack`, s of CPU | 14.0 to 16.8 | 0.018 | 0.014 to 0.020 |
| batch, bytes | 184,741 | 126,941 | 126,931 |
| executor, s of CPU | 0.9 to 1.1 | 12.0 to 12.7 | 1.6 to 2.0 |
| prover, s of CPU | 16.2 to 19.7 | 18.6 to 19.4 | 15.8 to 19.1 |
| from the batch to the receipt, s | 17.5 to 20.9 | 30.8 to 32.4 | 18.3 to 21.5 |

| | Before | Now |
|---|---|---|
| `pack` for 504 steps, s of CPU | 110, in one run | 0.08 to 0.09 |
| `pack` for 32,256 steps | about 7,000 s of CPU, scaled | 3.5 to 4.4 s of CPU, in 2.3 to 4.7 s |
| `tutti size` for 32,000 steps | 10 GB of temporary file after ten minutes | 5 s of CPU, or 29 s if it also times the machine |

The 32,256 steps were 504 repeated, packed for a stand-in with the same signals and few rows, since `pack` reads no rows. Eight workers took 43 to 49 s for 504 steps, with about half a
core each, and 47 s from hints. The busiest sent 12.5 to 13.0 KB, and 12.9 KB with hints. Nothing was run on 512 cores: the 25 s that the guide expects there is `pack` plus one share.

Cutting takes setup 35 ms of CPU a step, which is 19 minutes for 2^30 rows. Real keys took 0.7 s a step in all, so the points are 95% of it, as for any circuit.
Sharing templates between slices would therefore save disk, 20 of 85 GB, and little time.

## What went wrong

- **The leader stopped the wasm.** Its first limit on a witness is about a second, and a slice's wasm took 1.4. The executor was killed, and the next one compiled again, so one batch took 40 s
  where the others took 29. We had expected the learned costs to cover that, but they move by about 4% a report. A circuit now says how much longer its witnesses take, and a worker adds
  four times that to the limit.
- **We had expected the wasm to add 40%.** It adds 60% here, since a slice of 2^18 rows runs nine steps for its eight, and proving was quicker than in the prototype.
- **Executors block the signals of a crash,** to tell a crash from a signal that was sent, and wasmtime needs those signals for its traps. So they are unblocked while wasm runs.
  An end-to-end test has a step that traps.
- **`pack` compiled the wasm only to learn the signals' names,** which takes about 4 s, and would have held the gain for 63 steps to four times. The keys now have a table of them.
  Setup reads it from the `.sym` file, and checks it against the wasm.

## Left out

- Each executor compiles the wasm for itself. Loading another's machine code is `unsafe`, and saves 4 s at a start and 8 s for a bad batch.
- Keys of earlier releases go on with hints. Their slices' files lack the lists from which a worker takes its hints.
- A batch that is made by hand, with slices that disagree on a state, still breaks only a copy, and the leader then checks every slice.
