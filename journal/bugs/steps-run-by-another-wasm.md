# During a change of keys, steps were run by the other circuit's wasm

**Who found it.** An independent test of what proofs say.

**How it showed.** Two releases of a step differed only in an `assert`. Before the switch, a step that failed the new `assert`, packed for the new keys, was
proven under the old ones. After it, a valid batch for the old keys failed with the new `assert`.

**Cause.** A batch's header hashed only the slices' files, which follow from the constraints. The wasm, which judges the steps, is in the common
file. So a batch fitted both sets, and went to the current one. A change to a `<--` alone did the same.

**Fix.** Where the workers run the steps, setup puts the digest of the `.r1cs` and the wasm in slice 0's file, so the header depends on it.
Hashing that digest into the header directly was the first plan. But nodes of the release before would then have computed another header for the
same keys, and one that took over during an upgrade could not have split a saved batch.

Two sets that an earlier release made can still share a header. `keys add` refuses the second without force.

**Cost.** 64 bytes in the keys. A batch of steps no longer fits keys that are made again with another wasm, or keys of this release in place of an earlier one's.
It is proven under its own keys until those are removed.

**Test.** `a_batch_does_not_fit_keys_that_have_its_constraints_and_another_wasm`, and end to end
`doubtful_keys_enter_service_only_by_force_and_each_batch_is_run_by_its_own_wasm`.

## Two such sets were in service before the upgrade

**Who found it.** An independent test of this fix.

**How it showed.** They went on running each other's batches. The switch needed no force, and the status found nothing wrong.

**Cause.** Only `keys add` compared them.

**Fix.** `keys switch` compares them too, and the status names them until one is removed. At first the queue went on, and ran the other set's batches by the current one's wasm.
Now it takes no batch until then. Nothing in a batch says which set it was packed for, so no choice between the two can be right. For that reason too, a batch that the earlier release
has saved is proven under the set that it was saved with.

**Cost.** A queue that is upgraded amid such a change stops until one set is removed. Going back to the previous one needs force.

**Test.** The same end-to-end test, and `two_earlier_sets_that_differ_only_in_their_wasm_share_no_batch`.

## Only one such set is in service

An earlier release packs the same bytes for both sets, so no reader can tell that a batch was meant for the other. But only a batch that leaves its steps to the cluster depends on the wasm. A batch of hints does not.

**Fix.** Under keys with no mark of vetting, `pack` runs the steps itself, and the cluster refuses a batch of steps: with 422 at its upload, or at its witness if it was saved earlier.
That replaces the comparison of two sets, above. Refusing such keys altogether was the other choice, but would have forced a new verifier on a rollup whose keys are sound.

**Cost.** With such keys, the client computes the witness until new keys are made.

**Test.** `steps_are_run_by_no_wasm_that_their_batch_does_not_name`.
