# The quotient is made coset by coset

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Each term of the quotient is evaluated only on the cosets that its degree needs, and a slice commits to residues, from whose
sums the leader forms the pieces.** That takes 34 NTTs with warm caches, where the textbook way takes about 140, and lets a slice
hold four columns between rounds, not nine. The price is mathematics that needs [a page of its own](../docs/internals/quotient.md), which
also defines the symbols here.

Below, the *combiner* is the leader's part of the prover, which adds up the replies.

## The problem

[The spec's](../docs/protocol/SPEC.md) identity (3) has degree 6T, for a slice of T rows. The textbook way takes all 15 columns to
8 cosets: about 140 NTTs. We expected the ten MSMs to dwarf whatever we did here. They do not: on Zen 5 an MSM of 2^21 takes 0.5 s
and an NTT about 45 ms, so 140 would be more than all the MSMs. Round 3 is two thirds of a slice even now.

## Each term gets only its own cosets

[docs/internals/quotient.md](../docs/internals/quotient.md) explains the method. With nothing kept but coefficients it takes 76 NTTs, and with warm
caches 34: see [slice-memory.md](slice-memory.md). Before a slice was cut into tasks (`08ff599`) those were 81 and 35. One NTT
went by summing the four low residues as coefficients, and four by reading the next row's `z` as a rotation.

## The key is in the Lagrange basis only

A second key in powers of X would save four of those NTTs, about 2% of a slice. It would double what each stand-in must fetch and
hold, which is the real price of a fault. With values on the domain for everything, rounds 4 and 5 take no NTT at all, and the
selectors never exist as columns: they are looked up in a table of distinct gates.

## The permutation columns

A slice's `S` is its template's, plus `δ·μ^i`, plus its links to other slices. Up to 16 links in a column are each a multiple of a
rotated `L_0`, one more term on each row, so that all slices share the template's `S`. The 16 is an estimate of the break-even. A column
with more gets an `S` of its own, which is cached like any other.

In [the first prover](baseline.md#old-versions) (`a6db99d`) there were two sets of formulas: one for a cached `S`, and one that
formed each factor of `g` on the domain. So the maths knew what was cached, and a slice with many links could use no cache. Now
there is one set, which asks for a polynomial on a coset and does not learn where it came from. The price is a seventh working
column, where the old way had six. One seam is left: an `S` that nothing else holds is added to its wire at once, or the peak
would be nine, and two 2^16 slices would not fit in 64 MiB.

Our first guess was that caching `S` would be the best use of memory by far. For each column it gains no more than caching `Qm`.

## Residues in place of pieces

*2027-01-05.* A slice used to commit to `H_0`, `H_1` and `H_2`, which it solved for with `H_3` and `H_4` in hand, and the opening needed all
five. So a run held nine columns with its key, and [too few fitted](slice-memory.md#four-columns-a-slice). A stand-in for one low piece,
or for the opening, had to repeat both quotient tasks.

Now a slice commits to `N` itself on three cosets, and the combiner forms the pieces from the sums. The opening needs only
`N(α^T)`, which the same function finds on the coset of `α`. We had noted that once and not built it, since it saves no NTTs over a warm cache.
We had missed that it saves memory.

| Option | Outcome |
|---|---|
| Evaluate the whole gate on every coset | Simplest, but a template's cache grows from 28 columns to 37. A slice with no cache, or a template of its own, would take about 20 NTTs more (counted). |
| One task for each residue | A stand-in would repeat least. But the linear terms are needed on one coset only if the three are made together. |
| **One task for the three, with the linear terms on one coset** | Chosen. With every cache it takes the same 34 NTTs as before. |

**A trap.** If a worker sends a wrong product, the next slice's carry does not follow from this one's, and `N` is not zero on the domain.
A residue at `α` would then differ from the sum of the cached parts, so two honest workers would disagree just when their replies are
compared. The quotient therefore uses the slice's own product, and not the carry that it was sent.

Two small tasks take the wires and `z` to their cosets while a worker would wait. They move about 50 ms of a slice's 1,150 out of
`QuotientLow`, and do nothing unless memory is ample. Their reports took a slice from 1,405 bytes to 1,433.

## What a stand-in needs

A *stand-in* is a worker that takes a slice over. The wait in a fault is the time from cold to one missing reply, so no task
depends on more than it must. `Values` needs no quotient: `H(α)` follows from the other 15 values by (3). By the task table, in
MSMs, a cold residue now costs 3.4 where `H0` cost 5.2, and a cold opening 4.0 where it cost 5.4. The opening's extra 2.0 is
counted from its NTTs, on BN254.

*2027-01-10.* A fleet's records showed a stand-in's opening at over three times the home's. We timed it on BLS12-381 with IFMA:

    cargo run --release -p tutti-prover --example share -- payments 18 --payments 90 --bls --never-idle --stand-in-from 5

| An opening, in MSMs without copies | |
|---|---|
| At home, with the copies and the parts | about 1.0 |
| A lone stand-in, with its witness and product | 2.8 |
| The mean of eight stand-ins on one worker | 1.9 |

The difference is the template's polynomials on the coset of `α`, which a worker makes once. The rest is the witness, `z`, and ten NTTs that no worker could have done before `α` was known.

**But tasks that began together shared little of that.** Each filled in the polynomials that no other had begun, and then worked out all the others again, since it looked in the cache only at its start.
A task now looks again after each polynomial that it reads, and it still never waits. Seven stand-ins on seven threads took 69 to 81 NTTs to that coset, in four batches. They now take 37, which is the least
possible. Their mean opening went from between 540 and 950 ms to between 450 and 550, on a crowded host. A cold template in round 3 has the same cure, but there we measured no clear gain.

| Counted, and not built | Why not |
|---|---|
| Cache the fixed polynomials' coefficients, which halves their NTTs at `α` | Nine more columns for a template, to save an eighth of its first opening |
| Use the residues of a stand-in that lacks only `H_3` and `H_4` | It saves about four NTTs of ten, and needs a third way to the opening |
| Work out the gate's residues before the seal | About 12 ms of the 940 that follow the seal, for three more columns a slice |
| Shifted copies in powers of X, so that residues need no NTT back to the domain | 2% of a slice, for a second key from the ceremony |

Each task's weight now goes by the curve. An MSM takes twice as long on BLS12-381, so BN254's weights overstated the witness three times there, and the quotient's tasks twice.

[The simulator's model](simulator.md#the-model-of-the-provers-tasks) of these tasks has a section of its own.

## Tasks run to completion

With one slice of 2^21 rows to a machine, a stage of 30 NTTs had to give way in the middle. Each stage was an `async fn` polled without
a runtime, and a half-done one had to be held or evicted. With slices of 2^18 the longest task is a quarter of a second, so all of
that went in 08ff599.
