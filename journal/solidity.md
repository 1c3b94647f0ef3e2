# The Solidity verifier

**The problem.** One verifier for two curves, which an auditor can read, in at most 440,000 gas for the whole transaction
on BN254. Every figure is from revm 43 with Osaka's prices and solc 0.8.39.

## One source, and no generated code
The usual exporter fills dozens of constants into a template, so the file that is reviewed is not the one that is
deployed. Ours writes one constant, the key's bytes, before hand-written Solidity. The constructor works out the roots of
unity, δ and the key's digest into immutables, which cost the same to read as constants. A curve is a library of 40 to 60
lines: its constants, and one function that sums weighted points. The exporter checks the key, since the pairing
precompile accepts infinity in G2 and the spec does not.

## Where the gas goes
By the price list, on BN254:

| | Gas |
|---|---|
| four pairings | 181,000 |
| 30 multiplications and 30 additions | 184,500 |
| the transaction and its calldata | about 41,500 |
| 62 calls, and the one inversion | about 10,300 |
| **the floor** | **about 417,300** |

That leaves 22,000 for all of our own code. Three things keep the count at 30. F is combined once, and the term at X^0
reuses that sum. The whole equation is negated, so Πx and Πy go to the pairing as they are, and Qk's weight of −1 is a
subtraction. And all the Lagrange values share one inversion, with the public inputs summed as one fraction.

| Version, on the vector of 16 slices | Gas |
|---|---|
| plain Solidity: calldata slices, `abi.decode`, three arrays of 26 weights that are mostly zero | 456,175 |
| the same with 100,000 optimiser runs, through the IR | 449,677 |
| points ordered so that each sum is a range; copies and hashes in assembly; the modulus an immutable | 442,322 |
| only a sum's first weight may be ±1, so the loop has no branch | 439,254 |
| **the same through the IR**, 200 runs | **435,951** |

We guessed that plain Solidity would add 15,000 to the floor. It added 39,000, and compiler settings took back only a
sixth. At 200 runs the compiler copies a 32-byte constant out of the code at each use, which is why the modulus is an
immutable: with that, 100,000 runs saved 17 gas.

The real shape (512 slices of 2^21 rows, 4 inputs) costs **438,239**, and 510,493 on BLS12-381. That is measured with a
wrong proof, which fails only after the last precompile. The margin is thin: without the IR pipeline the real shape would
be about 1,500 over (estimated from the vectors), and so would a circuit with several more public inputs. Writing the
field arithmetic in assembly should find some thousands more; we kept it readable.

## Reverting, not returning false
A caller cannot forget to look at a revert. And a precompile that fails may mean a bad point or too little gas, so
`false` would let whoever sets the gas limit make a valid proof look invalid.

A call to a precompile that the chain lacks succeeds and returns nothing. The verifier checks the length of the MSM's and
the pairing's answers, and a test runs the BLS12-381 verifier on Cancun.

## Range checks that no test could see
Removing the check on the public inputs, or on w', passed every test. A proof with a bad encoding has another transcript, so
the pairing rejected it anyway. `tests/bad_encodings.py` now makes statements from known secrets, with openings that are valid
for the bad bytes, and all three verifiers run them. The test also compiles the contract without its checks, and requires it
to accept them. By hand, four mutants of the contract and four of the Rust decoder each failed it.

The unreduced scalar that matters is r itself. With any larger `a`, the contract's `R - a` wraps, and the pairing fails again.
