# The quotient

## The problem
Identity (3) has degree 6T. The textbook way takes all 15 columns to 8 cosets: about 140 NTTs. We expected the ten MSMs to dwarf
whatever we did here. They do not: on Zen 5 an MSM of 2^21 takes 0.5 s and an NTT about 45 ms, so 140 would be more than all the
MSMs. Round 3 is two thirds of a slice even now.

## Each term gets only its own cosets
The quotient is `⌊N / (X^T − 1)⌋`, which is linear in `N`, so the terms need not vanish one by one and can be taken apart. A term
of degree below `d·T` is fixed by `d` residues modulo `X^T − t`, and the one at `t = 1` is its values on the domain, which are free.

| Terms | Cosets | NTTs with nothing kept but coefficients |
|---|---|---|
| fifth powers | 5 | A and B 12, their selectors 12, back 5 |
| `Qm·A·B` and the product rule | 3 | A, B, C and z 16, `Qm` 4, the four factors of `g` 16, back 3 |
| the linear terms and `L_0·(Z − W)` | 1 | their selectors 6, back 1 |
| `Qk`, public inputs | 0 | 0 |
| the pieces onto the domain, for the key | | 6 |

That is 81 (counted). Memory brings it down to 35: see [slice-memory.md](slice-memory.md).

## The key is in the Lagrange basis only
A second key in powers of X would save four of those NTTs, about 2% of a slice. It would double what each stand-in must fetch and
hold, which is the real price of a fault. With values on the domain for everything, rounds 4 and 5 take no NTT at all, and the
selectors never exist as columns: they are looked up in a palette of distinct gates.

## The permutation columns
A slice's `S` is its template's, plus `δ·μ^i`, plus a few links to other slices. There are two ways, and both are in the code.
- **Not cached.** Each factor `wire + η·S + γ` is formed on the domain and extended whole. That is no more NTTs than extending `S`,
  and links and the carry are just cells that differ.
- **Cached** for the template, in 9 columns. A link is then a multiple of a rotated `L_0`, one more term on each row. It saves
  16 NTTs and adds some products: 0.4 s of a slice, measured. Past 24 links the first way is used (an estimate of the break-even).

Our first guess was that caching `S` would be the best use of memory by far. For each column it gains no more than caching `Qa5`.
It stays because it is the only gain left once the selectors are cached, and the only one for plain gates.

## What a stand-in needs
The wait in a fault is the time from cold to one missing piece, so no piece depends on more than it must.
- **Values** needs no quotient: `H(α)` follows from the other 15 values by (3). That is 0.7 s from cold, where it would be 4.
- **Audit** needs no pass over the rows: a template's cycles cancel, so `p_i` is a product over the links alone.
- **H0** needs everything but the other MSMs, and is the worst case with **Opening**: 4.4 and 4.6 s on Zen 5.

Not built: a cold Opening needs `H` only modulo `X^T − α^T`, which is one coset. That is about 30 NTTs, hardly fewer than a warm
cache leaves, and would not shorten the worst case.

## Stopping in the middle
A stage of 30 NTTs must give way within a tenth of an MSM and go on later. By hand that is a state machine with a dozen live
columns. Here each stage is an `async fn` that awaits after each step, polled without any runtime, so it reads as straight-line code.
