# The payment circuit

*Begun on 2027-01-04, and last changed on 2027-01-05.*

*These rows are those of a circuit with no cut. Large circuits [now cut the tree](cut-tree.md).*

**A payment takes 22,993 rows, because a Poseidon round keeps only its S-box inputs on wires. Signatures, which need no fifth
power, get cheaper slices of their own.** So 40,000 payments fit in 2^30 rows. The price is gadgets whose coefficients are derived
and not copied from a specification, two templates of slices to cache, and constraints that nobody has audited.
[docs/building/payments.md](../docs/building/payments.md#sizes) has the present sizes.

Below, *the real batch* is 40,000 payments in 2^30 rows.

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

At first a partial sum was placed by hand on the wire that it was made on, so that each column held half as many distinct variables. That made the
wires' MSMs 40% cheaper: see [slice-speed.md](slice-speed.md). The builder now [chooses each row's wires](#the-wires) itself.

The curve gadgets use the complete Edwards law with signed odd digits. Incomplete formulas on the Montgomery form would be
shorter, but the products are only 4,400 rows of the 22,993, and each exceptional case would need an argument of its own.

## Slices share a template

A *template* is a slice's gates and its own copies. A worker keeps its template's columns on several cosets, hundreds of MiB, and can take over
another slice quickly only if that has the same template. At first there was just one; [plain slices](#plain-slices) have since made it two.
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

## Laying the same rows out better

*2027-01-05.*

**Each row's wires are reordered so that a variable stays in one column, and payments' signatures get plain
slices of their own. The constraints are the same, and a payment takes 1.11 times less CPU.**

A profile of a slice of payments showed two costs that come from where rows and variables are, and not from what they say.

- A commitment to a wire takes one MSM term for each distinct variable in its column. A payment has 21,090 variables that
  are larger than a bit, and they made 32,334 terms.
- One fifth power anywhere in a slice gives all its rows a quotient of five pieces, not three. That is a quarter of the
  slice's time. But 5,656 of a payment's 22,993 rows check its signature on the curve, and have no fifth power.

### The wires

An equation can have its wires in any order, as long as wire C takes no product and no fifth power.

| | Large terms in a payment |
|---|---|
| as written, with partial sums placed by hand (`compute_on_a`) | 32,334 |
| one greedy pass, which knows which variables are bits | 25,149 |
| **one greedy pass, which first notes the columns that later rows force** | **24,812** |
| that, and 600 passes of annealing | 24,617 |
| each variable once, which products do not allow | 21,090 |

The search gains under 1% of the wires, so 0.1% of a slice, and we left it out. The pass that we kept needs no sample
witness. So it runs in `Builder::finish` and on each slice of a circom circuit, and `compute_on_a` is gone. `random` is left
as it was: each of its rows has a product, so there is next to nothing to choose.

For circom we gave one program the keys of both layouts, on one worker with ample memory and four slices of 2^18 rows. These
are the median and the worst of twelve batches each, side by side. The host's noise is as large as the gain.

| CPU s for a batch | As written | Reordered |
|---|---|---|
| 6,000 Poseidon steps | 5.2; 5.9 | 4.95; 6.2 |
| 14 SHA-256 steps, whose variables are mostly bits | 3.65; 4.2 | 3.5; 4.2 |

### Plain slices

A *group* is three hash slices and then one plain slice with their signatures. At 2^18 rows that is 45 payments in four
slices, one of them cheap, where whole payments made 44.

| CPU for a payment, in ms, on one `ifma` core | Six batches each, side by side, at a load of 100 to 200 |
|---|---|
| whole payments, wires as written | 107.5, 108.2, 109.3, 110.7, 114.5, 115.7 |
| groups, wires reordered | 95.6, 97.1, 98.4, 99.3, 103.8, 104.7 |

That is 1.11 times, by the medians. Both sides had the same kind of prover, with ample memory and no shifted keys, and every
proof was verified (`examples/share.rs` in `prover`). The price:

- **Five copies a payment** cross between slices: the key, `R8` and the challenge. Each has a last cell on wire C, so of the
  three permutation columns only `Sc` is a slice's own. The real batch has 200,000 such copies, so a node works out only
  those of the slices that it is given.
- **A second template**, with caches of its own: 190 MiB more at 2^18 rows, if there is room.
- **A quarter more bytes of input.** A plain slice gets its group's sections without their multiproofs: 9.5 MB beside 37.5 MB,
  for 40,000 payments. With the multiproofs it would have been twice the bytes.
- **Two arrangements.** One or two slices hold more as whole payments, and slices of 2^15 rows cost less that way. So both
  remain, and setup takes the cheaper. The gadgets are written once, and a test shows that the two pieces are the whole,
  equation for equation.

The slices are numbered in the order in which a batch fills them, and each needs only a short run of payments. Only slice 0
needs the end of the batch. Putting all the plain slices last would have been simpler, but then they would be numbered
long after they can be proven.

### What we counted and did not build

| Idea | Gain | Why not |
|---|---|---|
| Plain slices that need not line up with hash slices: 46 signatures, not 45 | 0.4% at 2^18 rows, 3.7% at 2^16 | A hash slice would link to two plain ones, and groups would not be whole. |
| The range checks' 508 rows in the plain slice too | 1.4% at 2^19 rows, and a loss at 2^18 | It needs the row above, and four more copies a payment. |
| circom's plain rows in slices of their own | depends on the circuit | A slice solves its own variables from a few hints. Each variable that is cut off from its rows becomes a hint. |
| `Qb5` zero on every other row, so that `H_4` has half the degree | about 4% | It needs a second key for each slice, of half the size. |

**Constant `Qa5` and `Qb5`** would make `H_4` vanish, and a first count gave that another tenth. It needs one kind of slice
for the rows with two fifth powers, 8,161 a payment, and another for the 8,158 with one. But in Poseidon those two kinds of
row alternate, and share all their variables. So every variable would be in two slices. Counted in MSMs for each slice:

| | |
|---|---|
| no `H_4` | −1.0 |
| four cosets, not five, and in half the slices no fifth power of B | −0.5 |
| the wires take twice the terms | +1.3 |
| nearly every cell is a link, so `Sa` and `Sb` are the slice's own too: 8 NTTs | +0.5 |
| both slices work out every hash | +0.3 |

That is a loss of about 0.6 in 12. The first count had the two slices add their keys' points before one shared MSM. Then a
reply would cover several slices, and a slice could no longer be moved or blamed alone. Variables would also have to be
scaled to make the selectors equal, which changes the constraints. So we did not build it.

### What we got wrong

- Code in two places kept only the latest template, since "nearly all slices share one". With two that alternate, making
  keys would have laid a template out again for every other slice. `RecentTemplates` keeps as many as the circuit has.
- The first rule for choosing an arrangement preferred whichever held more, and so chose a group of two slices where there
  was room for only one.

## Left out

- The constraints were never mutated automatically. One test changes each variable alone and sees a row break. Another reads
  from the rows that a slot's inputs determine every other variable. Neither shows that the rules are the right ones.
- No audit.
