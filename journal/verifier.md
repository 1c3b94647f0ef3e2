# The verifier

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

Proofs are deterministic and not zero-knowledge. A rollup publishes its data anyway, and determinism is what makes a fault cheap.

## The Rust twin
`tutti-verifier` is `no_std` (it builds for `thumbv7em-none-eabi`) and accepts exactly what the frozen one does.
It also holds the transcript, the encodings and the weights of (5), and the prover takes them from there.
So a mistake in those would be shared, and a round trip would not show it.
The spec's vectors are the outside check: every valid one is accepted, and every invalid one is rejected *for its own reason*.
Without that, a point outside the subgroup would pass as "rejected" merely because the pairing failed.

One trap: arkworks can read (0, 0) as infinity, and then counts it as on the curve. That is right for G1 and wrong for G2, whose
infinity the spec rejects, so the decoder tests for it.

## Finding a slice at fault
The combiner follows the spec's last section. Two choices are ours.

**Subgroup checks wait for a failure.** On BLS12-381 one is about a scalar multiplication, and a proof at 1,024 slices has 10,240
points. So only each round's sums are checked. If a sum is outside the subgroup, or the final verification fails, every reply is.
That is why finding a culprit takes 0.6 s there and 0.1 s on BN254 (1,024 slices, one Zen 5 core).

**Bisection uses plain sums, not random weights.** Errors that cancel in a sum can hide two culprits, but then they have also
cancelled in the proof. If the proof fails, the sum over all slices fails, and bisection ends at one true culprit or more.

A worker derives its sixteenth value from the other fifteen (see [quotient.md](quotient.md)). So the check after round 4 catches
values that were damaged or stale, but not a worker that computed wrongly and consistently. The final check catches that one,
a round later.
