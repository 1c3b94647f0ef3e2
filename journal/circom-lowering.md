# From circom's R1CS to our gate

**The problem.** A rollup brings a circom circuit, and pays for every row that we make of it. A constraint multiplies two
sums of any length; a row has three wires. The plain way, a row for each addition, makes 601 rows of a Poseidon step
that we write by hand in 157. Our fifth-power selectors would cost these users two MSMs a slice and give them nothing.

## The passes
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

## Soundness
A lowering that drops a constraint passes every test with honest witnesses. So each pass is made of three moves that
cannot change which statements are provable (`lower/mod.rs`), and heuristics only choose among them. And the test is by
exhaustion: over a field of 7 elements, 3,000 random circuits rich in S-boxes and near misses are lowered, every
assignment of the rows is tried, and the set of provable statements must equal the R1CS's. We removed five of the
passes' guards, one at a time. The test caught four, and the fifth once any wire could be public.

We read the `.r1cs` ourselves, in 100 lines, to bound every allocation by the file's length and to refuse custom gates,
whose constraints are not in the R1CS.

**The test hardly reached the minimal span.** Its random circuits seldom had *lanes*, the elements of a hash's state, that pass between S-boxes. A second generator now
builds small hashes, in which a lane is sometimes multiplied or made public, and the test requires that more than half of
them are rewritten. We then broke the pass in seven ways: a public, a multiplied or a raised wire taken for a lane, an
equation dropped in two places, the lanes not eliminated first, and a remembered answer used for other lanes. The tests
caught all seven.

## Part-filled batches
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
Now the count is the last public input and is at least one, for one more row a step, and such a step is refused.

## The wasm
At first workers ran it, and [now only `pack` does](splitting.md#steps). Its time is bounded by wasmtime's fuel, so that a
step is refused on every machine or on none. That costs about 20% (EdDSA: 39.5 and 39.9 ms a step with it, 31.0 and 34.2
without, alternately on a busy host). Each step gets a fresh instance, so no result depends on which steps ran before it.

**What is still slow.** circom's wasm takes 2 to 8 s for the steps of 2^21 rows. The way on would be to compile the witness
graph to native field arithmetic; it needs circom's source or a third file, so we have not.
