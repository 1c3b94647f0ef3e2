# Three ways to a witness that the circuit's own files do not give

**Who found it.** An independent test of what proofs say, and of the user's own files.
A review of the design also named the third.

**How it showed.**

1. A plain circuit's `<--` was mended, and `tutti up --circuit` resumed. The files gave the output 7, and the cluster proved −7.
2. `{"leg": [2, 3], "leg.amount": 5}`, with no `fee`, was proven with the amount 5 and the fee 0.
3. With `--skip-asserts`, a step that splits a sum into 254 bits was proven with another `step_out` than its wasm gives.

**Cause.**

1. A plain circuit's digest leaves its wasm out, and `circom pack` runs the stored one.
2. Only the total count of values was compared. Steps that `pack` runs had the same mistake, and also took `"step_in.count"` for a private input.
3. A sum below 2^254 less the field's order has two sets of bits, and the solver took the smaller.

**Fix.**

1. `up` refuses a folder whose keys have another wasm. `prove` runs the user's own, so it goes on with the keys that a contract may depend on, and says that `pack` needs `--wasm`.
2. The one function that reads signals refuses a name that is part of another, or has another as its part. A private input's name cannot start with a public signal's.
3. The solver tries the other set of bits on the wires that those bits alone determine. Unless a constraint there refuses it, the wasm runs the step.
   Sending every such sum to the wasm was simpler. But a third of all hashes are that small, so most steps with circomlib's EdDSA or Merkle tree would have lost the flag's gain.
   The check needs nothing new in the keys, so it covers those that exist.

**Cost.** For the third, one more pass over an `AliasCheck` for a third of the wide splits. Nodes of the release before still choose, so the fix holds once all are upgraded.

**Test.** `up_does_not_resume_with_another_wasm_than_it_is_given`, `a_field_that_is_given_twice_does_not_stand_in_for_a_missing_input` and
`a_sum_with_two_sets_of_bits_is_the_wasms_unless_the_constraints_refuse_one`.
