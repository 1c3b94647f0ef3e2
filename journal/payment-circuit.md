# The payment circuit

## The problem
40,000 signed payments must fit in 2^30 rows: at most 26,500 rows each, once cut into slices of 2^21. A payment in a tree of
depth 24 is 102 Poseidon hashes and an EdDSA signature. And any gap in the constraints is a way to steal.

## Rows
A Python prototype emitted the rows and counted them before any Rust was written. The Rust gadgets give the same counts.

| Gate | A hash of 2 | A payment | In 2^21 rows | MSMs a slice |
|---|---|---|---|---|
| Plain Plonk (the same circuit lowered mechanically, not tuned) | 512 | 59,834 | 35 | 8 |
| **With fifth powers of A and B** | 157 | 22,993 | 91 | 10 |
| A fourth wire too (counted by hand, never built) | about 80 | | | 11 or 12, for every circuit |

Plain gates do not fit. The fifth power alone is not enough either: with the state carried lane by lane, a partial round still
takes 6 rows, or 4 with the usual sparse matrices (by hand count). What gets it to 2 is to drop the state.
Each S-box input is affine in `x` and `x^5` of the three before it, so
those are the only values on wires. `poseidon/derive.rs` finds the coefficients by elimination at start-up, for any width and field.
That is why BLS12-381 needed no new gadget: only two round counts, a curve, and one more bit in each scalar. It takes
22,797 rows there, and 91 fit as well; 92 miss by 176 rows.

A partial sum is read on the wire that it was made on, so that each column holds half as many distinct variables. That makes the
wires' MSMs 40% cheaper: see [slice-speed.md](slice-speed.md).

The curve gadgets use the complete Edwards law with signed odd digits. Incomplete formulas on the Montgomery form would be
shorter, but the products are only 4,400 rows of the 22,993, and each exceptional case would need an argument of its own.

## One template for all slices
A worker keeps its template's columns on several cosets, hundreds of MiB, and a stand-in is only quick if it has them already.
Two things made slices differ, and both were designed away:
- **Slice 0 has the public inputs.** Now every slice has those four rows, with `Qa = 1`. Outside slice 0 the protocol adds no
  public value there, so they hold zeros. Only the few links of the permutation differ.
- **The last slice has fewer payments** (51 of 91). It gets padding slots instead. So the gates have room for 40,040 payments,
  and it is `split` that holds a batch to the 40,000 of the key's recipe.

## Testing that it refuses
"The cheat is refused" is a weak test: a sloppy cheat breaks many constraints, and still fails when the one that matters is
deleted. So the cheats in `gadgets/tests.rs` are as consistent as they can be. They work in field arithmetic, re-sign, and put
what does not fit a range into its top "bit". Each test then asks for the **exact set** of broken labels. The honest witness
code assigns bits the same way, so `without_early_checks` is a cheater of that kind too.

The packer's signature check is a second implementation of the circuit's, and one payment on which they differ makes a batch
unprovable. The same test runs both on keys with a torsion part, all eight keys of small order, `S + l`, `h + p` and a
twisted `R8`. The wallet libraries accept a key of small order, for which anyone can sign; we refuse it.

For the constants, the other side is JavaScript that shares nothing with us: @zk-kit's signatures and tree, poseidon-lite,
poseidon-bls12381 and @noble/curves. On BLS12-381 there are two "standard" Poseidons: the paper's first instances (57 partial
rounds at width 3), and what the authors' later script gives (56). We took the second because a published library has it at both
our widths. No wallet library signs with Poseidon on Jubjub, so there the three lines of the scheme are ours on both sides.

## A real slice on each curve
`tutti bench --slices 1 --rows-log2 21 --workers 1 --threads 1 --curve CURVE` at be11dbf, three proofs each, all verified. Both ran
at once on a shared Intel Xeon with IFMA under heavy load, with the worker's default memory budget on a host that has plenty.

| | Waits | Peak memory |
|---|---|---|
| BN254 | 15.3, 15.5 and 16.2 s | 3,489 MiB |
| BLS12-381 | 27.1, 27.6 and 29.4 s | 3,556 MiB |

## Left out
- The constraints were never mutated automatically. One test changes each variable alone and sees a row break. Another reads
  from the rows that a slot's inputs determine every other variable. Neither shows that the rules are the right ones.
- No audit.
