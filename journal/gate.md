# The gate has fifth powers

*2027-01-04.*

**Plonk's gate has two more selectors, for the fifth powers of wires A and B.** With them a payment takes 2.6 times fewer rows, and 40,000
payments fit in 2^30. The price is 37% more time for a slice that uses them. A slice that does not pays nothing.

## The problem

The target is 2^30 Plonk gates of three wires for 40,000 payments, so at most 26,500 rows a payment. With the plain
gate a payment takes 59,834 rows, nearly all of them Poseidon's fifth powers. Rows were counted by a prototype that emitted them.

| Gate | Rows a payment | Payments in 2^21 rows | Quotient pieces | MSMs a slice |
|---|---|---|---|---|
| Plain | 59,834 | 35 | 3 | 8 |
| **With `Qa5·A^5 + Qb5·B^5`** | 22,993 | 91 | 5 | 10 |
| With a fourth wire too (by hand count, not built) | a hash about halves | | 5 | 11 or 12 |

The plain gate does not fit. A fourth wire would tax every other circuit, and is no longer a gate of three wires. Lookups do nothing for
Poseidon, and would add a round. So the gate has two more selectors, and with both zero it is plain Plonk.

## What it turned out to cost

We expected 10 MSMs for 8, so 25% more for a row. It is more, because a term of degree 6 needs five cosets: on Zen 5 the fifth
powers and their two commitments take 2.3 s of an 8.7 s slice, which is 37% on top of the rest. For 2.6 times fewer rows that is
still a clear gain.

Two things soften it. A slice with no fifth power pays nothing, since the quotient's two highest pieces, `H_3` and `H_4`, are zero. And
those two pieces depend on no challenge, so a worker computes them while it waits for the first two challenges.

[payment-circuit.md](payment-circuit.md) says how a Poseidon round gets down to two of these rows.
