# Splitting any circom circuit

**The problem.** The cluster split only circuits that were written as a small repeated step. Three real circuits of three
were refused, a step larger than a slice needed a larger machine, and every node and every `pack` lowered the step again:
104 s for a 30 s proof. Yet the protocol allows any wiring between slices. What was missing was a cut, and a way to get
each worker its part of the witness.

## The cut
The share of variables that cross between slices of 2^18 rows, from a spike:

| | zk-email | MACI | A rollup |
|---|---|---|---|
| in the file's order | 34% | 17% | 20% |
| **sorted by highest wire** | 6.0% | 0.1% | 1.9% |
| METIS | 0.29% | 0.005% | 0.10% |

circom numbers wires component by component, but writes the linear constraints last, and sorting undoes that. METIS
leaves far fewer links, but that shrank a batch by only 1 to 32%, and the prover hardly notices links: 1.5 million of them
cost a slice 7%. So there is no partitioner.

The sorted constraints are lowered in runs of 2^16, one to a core. Inside a run they keep the file's order. In sorted order
the lowering removes other wires, leaves some that no single row fixes, and made the rollup's batch 26 times larger, with
the same rows. Nothing else shows that, so the tests bound the batch's size.

The spike filled slices with whole equations, which needs a rule for a sum that is longer than a slice. We cut at any row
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
spike's `pack` ran the same plan. Ours does not need to: it only has to know which wires are hints, and for each division
whether the divisor is zero, which is a comparison of one wire with a constant. So `pack` reads no rows at all.

`pack` checks the R1CS itself, which the keys hold in a sixth of its bytes. Checking the rows would have been free in the
spike, but a row has no name that the circuit's author knows, and a wrong value in a wire that lowering removed would
pass. Signals' names are in the keys too, at a sixteenth of the `.sym` or less. The other choice was to remember the file's
path, which would fail on any other machine.

## Steps
A step circuit is now one slot, lowered once, whose rows are repeated with its state's wires renamed. All else is shared.

**What this gave up.** Workers used to run their own steps' wasm, so `pack` could skip steps whose states were given. Now
`pack` runs them all. A step that spans slices leaves no choice, since a worker would otherwise run all of it, and we did
not want two mechanisms. A sequencer with 2^30 rows of steps would need about an hour of CPU for each `pack`, and that is
the case to solve if it comes up. Slices of steps also no longer share one template. In return, a worker's witness takes
0.4 s and not 3 to 9, no node runs untrusted code, and the wasm's limits became flags of `pack`.

## Is it sound?
A missing link passes every test with an honest witness. So two tests are dishonest:
- In a field of 7 elements, random circuits are written as `.r1cs` files and set up with runs of 1 to 30 constraints and
  slices of 4 to 16 rows. The test joins the stored cells by the permutation alone, tries every assignment, and requires
  exactly the R1CS's statements. The same is done for a chain of steps, with its count.
- On MACI, zk-email and circomlib, each slice in turn is swapped for that of a second valid witness, and must break a copy.
