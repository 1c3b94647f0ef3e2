# One verifier, written first and frozen

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Tutti has a verifier of its own, `docs/protocol/verify.py`, which knows nothing of the cluster and never changes.** No stock
Plonk verifier can check a circuit of 2^30 rows that is committed in two variables. The price is that it has no audit and no
published proof. It serves BN254 and BLS12-381, its algebra is proven in Coq, and it has twins in Rust and
[Solidity](#the-on-chain-verifier-is-written-by-hand).

Below, *the real batch* is 40,000 payments in 2^30 rows.

## The problem

A rollup pins its verifier and never changes it, so the cluster must be invisible to it: the same check whether a proof came
from one process or from 512 machines with faults. The decision was made before any Rust was written.

| Option | Why not |
|---|---|
| A stock Plonk verifier (snarkjs, gnark, halo2) | It cannot check a bivariate opening, and BN254 has no domain above 2^28. The batch has 2^30 rows. |
| The verifier of Pianist's reference code | When we ran it, it accepted a wrong public input, and a proof whose quotient commitments were altered after their challenge. |
| A proof for each slice, then recursion | More proving after the last slice, on the critical path, and a second proof system. Not measured. |
| **Our own, written first and frozen** | Chosen. It is `docs/protocol/verify.py`, about 250 lines, with an argument in SOUNDNESS.md. |

The price is that no one else has reviewed it. It comes with an argument and vectors, not with a published proof or an audit.

Writing it afresh let the protocol shrink: 3 permutation columns for the paper's 6, one opening MSM a worker for 2, and a proof
of 1,152 bytes for 2,816. SPEC.md's last table says why each is possible.

Proofs were at first deterministic and hid nothing. A rollup publishes its data anyway, and [determinism is what makes a fault cheap](determinism.md).
[Masks](hiding.md) came later, with no change to the verifier or to any worker's reply.

## The Rust twin

`tutti-verifier` is `no_std` (it builds for `thumbv7em-none-eabi`) and accepts exactly what the frozen one does.
It also holds the transcript, the encodings and the weights of (5), and the prover takes them from there.
So a mistake in those would be shared, and a round trip would not show it.
The spec's vectors are the outside check: every valid one is accepted, and every invalid one is rejected *for its own reason*.
Without that, a point outside the subgroup would pass as "rejected" merely because the pairing failed.

One trap: arkworks can read (0, 0) as infinity, and then counts it as on the curve. That is right for G1 and wrong for G2, whose
infinity the spec rejects, so the decoder tests for it.

## Two curves

*2027-01-04.* The verifier never changes, so its curve is for good. It must be one that the EVM has precompiles for.

| | BN254 | BLS12-381 |
|---|---|---|
| Security, as estimated before December 2026 | at most about 100 bits (the CFRG's draft on pairing-friendly curves) | about 120 bits, and 117 once a setup has published 2^21 powers |
| Proof | 1,152 bytes | 2,048 bytes |
| Limbs of 52 bits in a coordinate | 5 | 8 |
| A slice's key at 2^21 rows | 128 MiB | 192 MiB |
| Used by | the paper, circomlib, most deployed verifiers | EIP-2537 |

One package's page reported an advisory to treat BN254 as insecure. We found no second source, so that is unconfirmed.

We chose both, from one code. BN254 is faster and is what rollups have, so the demo and the headline figures use it. But a rollup must not
be locked into it by a default, so a real setup asks for the curve.

*2027-01-08.* [Ethereum's developers' own records](../docs/concepts/security.md#the-curve) bear that advisory out. [BLS12-381 is now the default](safe-defaults.md), and setup no longer asks.

The curve is a type parameter, chosen for each set of keys where it is opened. What differs fits in one trait of a few constants: the width of a
coordinate and the order of its parts in G2. Everything above the prover sees only bytes.

By counting limbs we expected an MSM on BLS12-381 to cost 2.5 times as much. The scalar fields are the same size, so NTTs and
formulas cost the same on both, and a whole slice does better than that: see [slice-speed.md](slice-speed.md).

## A machine-checked proof of its algebra

*2027-01-05.* The protocol differs from the paper's in five ways, and its soundness rested on nine steps on paper. Test vectors show that
the verifier refuses the cheats that we thought of. They cannot show that there is no other.

### The options

| | Result |
|---|---|
| An SMT solver for finite fields (cvc5) | In 20 s it showed that 8 bits are determined by their number, and gave no answer for 32 bits, or for one Edwards addition. The verifier is far beyond that. |
| Coq, about formulas copied by hand | Not built. The copy could differ from `verify.py`, and nothing would notice. |
| **Coq, about formulas that come from running `verify.py` on symbols** | Chosen. The proof is about 450 lines without its comments, and Coq checks it in 12 s. It found no gap. |
| A proof of Fiat–Shamir and the algebraic group model too | Not tried. Those are the standard assumptions of every Plonk, and our own changes are all in the algebra. |

[The proof's page](../docs/protocol/soundness/README.md) says what must be read by eye.

### Decisions

**The theorem counts bad challenges, and has no probabilities.** For each challenge there is a small set, fixed before it is
drawn. That is all that the paper argument claims, it needs no library for games, and the order of its quantifiers is the
order of the transcript. So a verifier that hashes a message too late breaks the proof, as six of the 13 harmful changes do.
The other seven break the one lemma that looks at the verifier's formulas.

**A harmful change counts only if a lemma fails.** The first script took any failure as a success, and so would have passed
if the translation had crashed, or Coq had been missing.

**`Verifier.v` is committed, though it is generated.** The game is in it, and a reader should not need Coq or Python to see
what was proven. The check fails if it is out of date.

**It is not part of `cargo xtask test`.** Coq and its libraries take 1.5 GB, and the verifier is frozen. The hosted CI runs it.

### What we learned

- Step 9 needs no unique factorisation, and the map to a cell's successor need not be a permutation.
- α = 0 is a bad challenge that the verifier does not reject. It adds one to a count of millions.
- Two harmful changes pass: leaving the inputs out of the hash, and skipping the subgroup check. The check keeps both, so
  that this limit stays in sight. A broken proof does not show that a verifier is unsound, only that the proof depends on
  what was changed.

## The on-chain verifier is written by hand

*2027-01-04.*

**One hand-written Solidity source serves both curves, and the exporter adds only the key's bytes.** So the file that is reviewed is the
file that is deployed. A proof of the real batch costs 438,239 gas on BN254. The price is a thin margin under our aim, and some
thousands of gas that assembly would save.

We wanted one verifier for two curves, which an auditor can read, in at most 440,000 gas for the whole transaction
on BN254. Every figure is from revm 43 with Osaka's prices and solc 0.8.39.

### One source, and no generated code

The usual exporter fills dozens of constants into a template, so the file that is reviewed is not the one that is
deployed. Ours writes one constant, the key's bytes, before hand-written Solidity. The constructor works out the roots of
unity, δ and the key's digest into immutables, which cost the same to read as constants. A curve is a library of 40 to 60
lines: its constants, and one function that sums weighted points. The exporter checks the key, since the pairing
precompile accepts infinity in G2 and the spec does not.

### Where the gas goes

By the price list, on BN254:

| | Gas |
|---|---|
| four pairings | 181,000 |
| 30 multiplications and 30 additions | 184,500 |
| the transaction and its calldata | about 41,500 |
| 62 calls, and the one inversion | about 10,300 |
| **the floor** | **about 417,300** |

That leaves 22,000 for all of our own code. Three things keep the count at 30. F is combined once, and the term at X^0
reuses that sum. The whole equation is negated, so Πx and Πy go to the pairing as they are, and Qk's weight of −1 is a
subtraction. And all the Lagrange values share one inversion, with the public inputs summed as one fraction.

| Version, on the vector of 16 slices | Gas |
|---|---|
| plain Solidity: calldata slices, `abi.decode`, three arrays of 26 weights that are mostly zero | 456,175 |
| the same with 100,000 optimiser runs, through the IR | 449,677 |
| points ordered so that each sum is a range; copies and hashes in assembly; the modulus an immutable | 442,322 |
| only a sum's first weight may be ±1, so the loop has no branch | 439,254 |
| **the same through the IR**, 200 runs | **435,951** |

We guessed that plain Solidity would add 15,000 to the floor. It added 39,000, and compiler settings took back only a
sixth. At 200 runs the compiler copies a 32-byte constant out of the code at each use, which is why the modulus is an
immutable: with that, 100,000 runs saved 17 gas.

The real batch's first shape (512 slices of 2^21 rows, 4 inputs) costs **438,239**, and 510,493 on BLS12-381. That is measured with a
wrong proof, which fails only after the last precompile. The margin is thin: without the IR pipeline the real shape would
be about 1,500 over (estimated from the vectors), and so would a circuit with several more public inputs. Writing the
field arithmetic in assembly should find some thousands more; we kept it readable.

### Reverting, not returning false

A caller cannot forget to look at a revert. And a precompile that fails may mean a bad point or too little gas, so
`false` would let whoever sets the gas limit make a valid proof look invalid.

A call to a precompile that the chain lacks succeeds and returns nothing. The verifier checks the length of the MSM's and
the pairing's answers, and a test runs the BLS12-381 verifier on Cancun.

### Range checks that no test could see

Removing the check on the public inputs, or on w', passed every test. A proof with a bad encoding has another transcript, so
the pairing rejected it anyway. `tests/bad_encodings.py` now makes statements from known secrets, with openings that are valid
for the bad bytes, and all three verifiers run them. The test also compiles the contract without its checks, and requires it
to accept them. By hand, four mutants of the contract and four of the Rust decoder each failed it.

The unreduced scalar that matters is r itself. With any larger `a`, the contract's `R - a` wraps, and the pairing fails again.
