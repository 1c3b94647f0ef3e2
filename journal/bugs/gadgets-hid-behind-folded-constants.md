# circomlib's gadgets got keys on BLS12-381 once the compiler had changed their constants

**Who found it.** An independent test of what proofs say.

**How it showed.** `MiMC7(91)(a, 1)` got real keys and a contract. So did `MiMCSponge` and `MultiMiMC7` with a constant key, `poseidon_old` at `--O2` with an
input such as `a + 1`, and `BabyCheck` beside the coefficient 168701. The other way round, `a * b * 168698` was refused.
And keys that an earlier release had made for Poseidon got new contracts and new queues.

**Cause.** Setup looked for single constants as circomlib writes them, and one stray coefficient excused Baby Jubjub's. It looked only while it lowered a circuit.

**Fix.** MiMC is known by the differences of its round constants, which no key changes. Poseidon was compiled at `--O2` in both versions, at all 16 widths, with three
kinds of input each. Only the old version's widths 2 to 4 lost every known constant. Those are now known by a coefficient that each partial round keeps.
A constraint with just Baby Jubjub's a and d counts whatever else the circuit has, and Montgomery's A counts only as a constant term.

`prove`, `export-verifier`, `keys add` and `queue add` make the same check on the constraints that earlier keys hold. Such keys [prove nothing](unsound-keys-still-served.md).
A bare file of verifying keys holds no constraints, so it cannot be checked.

**Cost.** For earlier circom keys on BLS12-381, those four commands read all the stored constraints once.

**Test.** `a_gadget_is_known_whatever_constants_the_compiler_has_folded_into_it`, and end to end `stored/circom.rs`, on keys of `0ae5b47`.

## A fixed point hid Baby Jubjub

**Who found it.** An independent test of this fix.

**How it showed.** `BabyAdd` of a point and the base point got keys at `--O2`. So does `MontgomeryAdd` with a fixed point, and `MiMC7(2)`.

**Cause.** The compiler folds the point into a, and into Montgomery's A.

**Fix.** `BabyAdd` is known by its two divisors, 1 + d·x and 1 − d·x. A Montgomery sum is known by its slope, which is squared once and multiplied twice. The fixed coordinate shows in those two
products, so it can be taken out of the square's constant term, which leaves A. `MiMC7(2)` is known by the difference between its one constant and the zero of its first round.

**Cost.** Setup reads each run of constraints once or twice more on BLS12-381.

**Test.** The same test, and `a_montgomery_sum_with_a_fixed_point_is_refused_on_bls12_381`.
