# One equation for a group of signatures, and a hash of width 2

**Decision.** The circuit `rollup` checks all the signatures of a plain slice by one equation, hashes with Poseidon2 of width 2, and checks ranges in base 5.
The parts are public, in `tutti_payments::parts`. [The circuit's page](../docs/internals/rollup-circuit.md) has the arguments, which have had no outside audit.

## The problem
A payment took 14,414 rows, and the kernels had about 1.1 times left to give. The signature took 6,183 rows and the paths 5,652.
Each signature paid for its own 250 doublings, and an S-box takes one row less than the hash's width.

## What each part gains by itself
| Rows | In `payments` | Here |
|---|---|---|
| A signature on the curve | 5,684 | 2,377, and 21 of those that a group of 218 shares |
| Its challenge, and its multipliers | 499 | 674, with the ports |
| A hash of two elements | 155 | 74 |
| A level of a path, old and new | 314 | 154 |
| A range of 64 bits | 127 | 57 |

## The options
A prototype in Python counted these, or estimated them.

| Option | Why not |
|---|---|
| Half-size scalars, with each signature alone | About 3,750 rows, against 2,920. It is the fallback if the aggregation's argument fails |
| Another curve, or multiples of the key in its leaf | They shorten only the 21 shared rows |
| Montgomery's formulas, or a ladder | An incomplete addition takes 9 rows too, and a ladder 14 a bit |
| A tree of arity 4 | About 260 rows, where two levels take 148 |
| Anemoi, Griffin or Rescue | 100 rows or more |
| A challenge of 126 bits | It would save about 160 rows, and has had no review |
| One `z` from each challenge, so that slots need no pairs | 55 rows more, since each split of the chain needs its own range check |

The prototype also listed every solution of an addition's rows on 14 small curves. None of 564,008 steps gave a wrong sum. The rows here are written for one field, so that search is not among the tests.

## Two chains that can be forged
Both pass every honest batch.

- **A chain that restarts at each pair.** The multipliers are then independent, and Wagner's algorithm finds 65 that add up to zero. On the prototype that spent a victim's balance after 800,000 hashes, in seven minutes of Python.
- **A chain that skips padding and requests,** as the digest skips padding. We nearly built it, since padding would then cost the packer nothing. But a prover places its padding without changing any hash, and so picks
  either half of a chain's value for each slot, after it has seen them all. A group gives about 2^170 such choices, and the sum that must vanish has 130 bits. That is a dense subset sum. We estimate 2^40 steps, and did not run it.

Skipping only whole pairs would be sound, but a prover could then choose where a group starts, which costs 7 bits. So the chain takes every slot. The price is a hash for each slot of padding, up to 35 ms in a row.

## What we changed in the prototype
- **`R8` may not be the identity.** The prototype let `B8` stand in for it, to accept what `payments` does. Only the nonce 0 gives it, which reveals the secret. Refusing it removes a case and four rows.
  We first thought that the identity's lack of a table refuses it. But the table is that of `R8/8`, which may have order 8, so one row now says `R8x ≠ 0`.
- **No `y` is linked.** The plain slice puts both points in the subgroup, so a signature has 9 links.
- **A group is not a repeated step.** Its sum goes through every place for each digit, so a place has 90 sums coming in and going out. As a step's state, those would take 1,440 rows of ports and public inputs.
  As one program of 2^19 rows, it would fill no lanes. So `Group` lays out two small programs itself. A place's copies of the sums before it make 11% more variables than rows, or 1.8 MiB in a slice of 2^19.

## The witness, and the checks outside the circuit
From `cargo run --release -p tutti-payments --example measure_parts`, on one thread. Each figure is the least of 9 or 25 runs, and three such were taken in turns.
**The machine had 32 cores and a load above 100,** so a gap below a third is noise.

| | With IFMA | With AVX2 |
|---|---|---|
| A hash slice of 2^18 rows: `payments` | 13, 15, 16 ms | 39, 41, 52 ms |
| `rollup` | 15, 15, 23 ms | 43, 43, 45 ms |
| A plain slice: `payments` | 14, 14, 19 ms | 16, 16, 22 ms |
| `rollup`, with 2.3 times the signatures | 16, 16, 25 ms | 27, 28, 32 ms |
| A hash in a chain | 4.3, 4.5, 5.7 µs | the same code |
| A hash among 4,096 | 0.50, 0.52, 0.65 µs | 2.0, 2.3, 2.3 µs |

**The roofline.** A hash has 216 products, so one takes 2.3 ns in IFMA's lanes and 20 ns in a chain. A plain slice's witness has about 1.3 million products, nearly half of them for the eighths of 216 points, and writes 9 MB.
That is about 5 ms. The rest is scalar products: the 14,670 additions of the running sum, and the checks of rows. Cutting the sum into segments would put it in lanes, and save about 3 ms.
We left that, since proving the slice takes over two seconds.

| A change | Before | After |
|---|---|---|
| A key's `y` by a square root in lanes and a Tate pairing, and not by [arkworks' root and a multiple](attempts/subgroup-by-a-multiple.patch): a check among 4,096, with IFMA | 29, 29, 30 µs | 14, 14, 16 µs |
| with AVX2 | 69, 79, 87 µs | 41, 43, 48 µs |
| one check alone | 199, 206, 208 µs | 95, 104, 136 µs |
| A division's row is checked only if its divisor is zero, and its inversion is in lanes: a plain slice of `payments` | 17, 21, 21 ms | 14, 15, 19 ms |
| a group | 18, 21, 27 ms | 20, 22, 23 ms |

So 49,152 signatures with distinct keys would take 0.17 s on four cores. A check has about 3,950 products, which is 9 µs. The last change saves about 10 scalar products of 34 in an addition, but we could not show that through the noise.

The hash runs round by round outside the circuit. The sums that `payments` hashes by would take nearly twice the products, since at width 2 the matrices need only additions.

## Wrong guesses
- We expected each cheat on `w` to be a forgery with `w = 0`. But `k` has only 128 bits, so no `k` in range makes the product right modulo the field's order. Without the carry's range a prover can only add that order to the product.
- The rows that say a table's `p1` and `g(0)` are not 0 have no cheat. The test which proves that every point has a table also shows that no fitting table breaks them. They stay, so that soundness does not rest on that test.
