# A state of buses was chained into other fields

**Who found it.** An independent test of what proofs say.

**How it showed.** A step's `step_in` and `step_out` were buses with the same fields, declared in another order. Each step could only lower
the balance. Setup made real keys, and a verified proof said that two steps took balance 10 and count 1000 to balance 1000 and count 10.

**Cause.** Slots chain values by their places, and `check_order` compared only the part of each name before `[` or `.`. The same mistake
held for `batch_in` and `batch_out`, and for arrays of 2×3 and 3×2. A given `"step_out": {…}` is also laid out by `step_in`'s fields.

**Fix.** Setup demands the same path for each output and the input that it becomes, unless one of the two signals is a flat array.
Chaining by name was the other choice. It would have given one circuit two meanings, by the release that made its keys, and a receipt's last
state would no longer compare word for word with the next one's first.

Keys that exist already hold their signals' names, so `Circom::vet` can check them too. It refuses them only if a field of the output
goes in at another place. Fields that merely have other names may be chained as their author meant, and such a rollup must not be stopped.
`pack`, `prove` and `export-verifier` refuse crossed keys, and `keys add` and `queue add` need force. Nodes still open them, since a
cluster must run for its keys to be changed. But they [prove nothing](unsound-keys-still-served.md).

**Cost.** New keys have one more small file, `vetted-1`, which spares them the second check. With older keys, `pack` reads one more file, of at most 8 MiB.

**Test.** `circom/tests/circom/layouts.rs`, and end to end `stored/circom.rs`, on keys of `55409c0c`.

## A change of keys crossed the fields too, and the audit failed sound keys

**Who found it.** An independent test of this fix.

**How it showed.** A step's second release declared `{count, balance}` for `{balance, count}`. The change needed no force, and a chain at balance 9 went on from balance 1001.
And no audit could pass for earlier keys whose fields only have other names at the two ends.

**Cause.** `keys add` compared only the states' lengths. The audit built its circuit with setup's strict check.

**Fix.** `keys add` compares the path of each value under the two sets, and needs force if one differs. A flat array has no names to compare, and a set that an earlier
release added is not compared again. The audit makes the check for keys that exist already.

**Cost.** `keys add` reads each set's first file of names. A field that is only renamed needs force too.

**Test.** End to end, `keys_that_declare_the_states_fields_in_another_order_need_force` and `keys_whose_fields_come_out_with_other_names_still_pass_their_audit`.

## Flat keys between two sets hid the crossing

**Who found it.** An independent test of the clients, from a lead of an earlier one.

**How it showed.** The keys went from `{balance, count}` to a flat array, and then to `{count, balance}`, with no force. A chain at balance 9 went on from balance 1001.

**Cause.** `keys add` compared the new set only with the current one.

**Fix.** After flat keys, it compares with every set of the chain that has names. The first fix took the one that was added last, and a second independent test fooled that with keys that had been taken back.

**Cost.** A change from flat keys to named ones needs force if an earlier set has left the key store.

**Test.** `flat_keys_between_two_sets_hide_no_crossed_fields`.

## With no manifest, nothing was compared

**Who found it.** An independent test of the operator's tools.

**How it showed.** A leader had a new disk, and the present keys' manifest was damaged or replaced. Keys with a longer state were added with no force, and a batch from an arbitrary state was proven.

**Cause.** Every error but an unreachable store passed for keys that are gone, and then every check was skipped.

**Fix.** Only missing or replaced keys count as gone. The chain is compared even then, since the ledger has its digest.

**Cost.** In place of keys that are gone, another kind of circuit, or a state with names, needs force.

**Test.** `keys_begin_no_new_chain_with_no_force_though_the_present_ones_are_gone`.
