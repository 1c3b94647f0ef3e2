# A circom rollup changed its curve with no force, and BN254 got a contract unasked

**Who found it.** An independent test of what proofs say.

**How it showed.** `keys add` and `switch` took real keys for steps from BLS12-381 to BN254. The chain had ended at 4, and a batch from 1000000 was then proven with no `--rewind`.
And after `tutti prove`, `export-verifier` wrote a contract on BN254, though neither command had named that curve.

**Cause.** A change of keys was compared only if the old keys had a chain id. A state of another length began a new chain in the same way. `export-verifier` checked only for test keys.

**Fix.** Any change of curve needs force, and so does a change that would take a circuit with a state off its chain. `export-verifier` needs `--curve bn254` for real keys on that curve.
`prove` still makes its own keys on the file's curve, with a caution: without a contract they guard no funds.

**Cost.** Scripts that make such a change, or export such a contract, need one more flag.

**Test.** End to end, `a_rollup_of_steps_changes_its_curve_or_its_chain_only_by_force`, and the test of exporting in `keys.rs`.
