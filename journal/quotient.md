# The quotient

## The problem
Identity (3) has degree 6T. The textbook way takes all 15 columns to 8 cosets: about 140 NTTs. We expected the ten MSMs to dwarf
whatever we did here. They do not: on Zen 5 an MSM of 2^21 takes 0.5 s and an NTT about 45 ms, so 140 would be more than all the
MSMs. Round 3 is two thirds of a slice even now.

## Each term gets only its own cosets
[docs/quotient.md](../docs/quotient.md) explains the method. With nothing kept but coefficients it takes 76 NTTs, and with warm
caches 34: see [slice-memory.md](slice-memory.md). Until 08ff599 those were 81 and 35. One NTT went by summing the four low residues as
coefficients, and four by reading the next row's `z` as a rotation.

## The key is in the Lagrange basis only
A second key in powers of X would save four of those NTTs, about 2% of a slice. It would double what each stand-in must fetch and
hold, which is the real price of a fault. With values on the domain for everything, rounds 4 and 5 take no NTT at all, and the
selectors never exist as columns: they are looked up in a table of distinct gates.

## The permutation columns
A slice's `S` is its template's, plus `δ·μ^i`, plus its links to other slices. Up to 24 links are each a multiple of a rotated `L_0`,
one more term on each row, so that all slices share the template's `S`. The 24 is an estimate of the break-even. A slice with more
gets an `S` of its own, which is cached like any other.

Up to a6db99d there were two sets of formulas: one for a cached `S`, and one that formed each factor of `g` on the domain. So the
maths knew what was cached, and a slice with many links could use no cache. Now there is one set, which asks for a polynomial on a
coset and does not learn where it came from. The price is a seventh working column, where the old way had six. One seam is left: an
`S` that nothing else holds is added to its wire at once, or the peak would be nine, and two 2^16 slices would not fit in 64 MiB.

Our first guess was that caching `S` would be the best use of memory by far. For each column it gains no more than caching `Qm`.

## What a stand-in needs
The wait in a fault is the time from cold to one missing reply, so no task depends on more than it must. `Values` needs no quotient:
`H(α)` follows from the other 15 values by (3). `H0` and `Opening` need everything but the other MSMs, and are the worst case.

Not built: a cold `Opening` needs `H` only modulo `X^T − α^T`, which is one coset. That is about 30 NTTs, hardly fewer than a warm
cache leaves.

## Tasks run to completion
With one slice of 2^21 rows to a machine, a stage of 30 NTTs had to give way in the middle. Each stage was an `async fn` polled without
a runtime, and a half-done one had to be held or evicted. With slices of 2^18 the longest task is a quarter of a second, so all of
that went in 08ff599.
