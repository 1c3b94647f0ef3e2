# BLS12-381's additions in IFMA

> **History.** Both curves now run the same plain loops: see [fewer-operations.md](fewer-operations.md).

## The problem
A slice on BLS12-381 took from 1.9 to 2.3 times as long as on BN254, by its size and the machine. Only the MSM differs: at 2^18 points it took 2.4 times as
long, for 2.2 times the vector operations. Both curves ran the same [loops](msm.md), which were pipelined by hand for five limbs.

Counting the compiled loops' instructions showed why. At eight limbs they stored 475 vectors for eight additions, of which
some 300 were spilled registers. At five limbs they stored 105 in all. One step of those loops, a *ladder* of two products with their loads and carries, needs
over forty registers at eight limbs, and the Xeon stores only one such vector in two cycles.

## The options
An MSM of 2^18 points on one Emerald Rapids core, in ms. The two took turns step by step, seven times, and each figure
is the sum of the steps' best times, with the mean in brackets. There were two such runs.

| | IFMA for eight additions | BLS12-381 | BN254 |
|---|---|---|---|
| Ladders, pipelined by hand | 1,200 | 362 (463), 376 (435) | **153 (157), 153 (156)** |
| Plain loops of one product at a time, sharing half of a reduction | 1,352 | **300 (394), 312 (361)** | 157 (159), 153 (156) |

## The choice
Eight limbs take the plain loops: an eighth more multiplications, a quarter of the stores, and 17% less time.
A slice of 2^18 rows of payments then takes 1.61 times as long as on BN254 (1.52 to 1.64 in seven rounds on one core). In the
same rounds `a6db99d` took 1.89 times (1.62 to 1.95).

**A surprise:** on the Xeon the plain loops are as fast at five limbs too. The pipelined ones were tuned on Zen 5, where
multiplications and shifts have separate pipes, and we had no Zen 5 to time this on. So BN254 keeps them, and the gain on
BLS12-381 is not known for Zen 5. If the plain loops match there, three files of hand ordering can go.

Loading the next group's points inside the loop of products made no difference (296 against 300).
