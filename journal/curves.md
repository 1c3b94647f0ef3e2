# The curves

## The problem
The verifier never changes, so its curve is for good. It must be one that the EVM has precompiles for.

| | BN254 | BLS12-381 |
|---|---|---|
| Security | at most about 100 bits (the CFRG's draft on pairing-friendly curves) | about 120 bits, and 117 once a setup has published 2^21 powers |
| Proof | 1,152 bytes | 2,048 bytes |
| Limbs of 52 bits in a coordinate | 5 | 8 |
| A slice's key at 2^21 rows | 128 MiB | 192 MiB |
| Used by | the paper, circomlib, most deployed verifiers | EIP-2537 |

One package's page reported an advisory to treat BN254 as insecure. We found no second source, so that is unconfirmed.

## The choice
Both, from one code. BN254 is faster and is what rollups have, so the demo and the headline figures use it. But a rollup must not
be locked into it by a default, so a real setup asks for the curve.

The curve is a type parameter, chosen once at the edge. What differs fits in one trait of a few constants: the width of a
coordinate and the order of its parts in G2. Everything above the prover sees only bytes.

By counting limbs we expected an MSM on BLS12-381 to cost 2.5 times as much. The scalar fields are the same size, so NTTs and
formulas cost the same on both, and a whole slice does better than that: see [slice-speed.md](slice-speed.md).
