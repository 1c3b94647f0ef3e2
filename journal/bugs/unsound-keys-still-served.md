# An earlier release's unsound keys went on proving

**Who found it.** An independent test of what proofs say.

**How it showed.** Keys whose [state is chained into other fields](state-chained-into-other-fields.md) proved the batches that an earlier release had packed. Keys for [BN254's gadgets on BLS12-381](gadgets-hid-behind-folded-constants.md) proved any.

**Cause.** Keys were vetted only as they entered a queue, or got a contract.

**Fix.** Every packer vets its keys. So does each coordinator, for each set that it opens. An upload that fits an unsound set gets 422. A batch that was saved already is cancelled before its proof
can be published, and its failure names the flaw. To hold it instead would have kept its keys from being removed. The keys still open, so they can be changed, and outcomes can be read.

Vetting needs files that only the key store has, so workers cannot do it. A coordinator that cannot read them answers 503, and publishes no proof under those keys. It notes a pass on its disk, so that it needs the store only once.

**Cost.** Such a rollup stops at the upgrade, until it has new keys or `--allow-unsound-keys`. For earlier circom keys on BLS12-381, `pack` reads the constraints once more, and so does each coordinator, once for each release.

**Test.** `earlier_keys_for_a_gadget_of_bn254s_do_not_serve_on_bls12_381`, and end to end `a_batch_for_crossed_keys_gets_no_proof_even_if_it_was_packed_or_saved_earlier` and `earlier_keys_wait_for_the_key_store_only_until_they_are_vetted_once`.

A second independent test found two gaps in this fix. A leader that could not vet sound keys kept its seat, and now gives way to a standby that has vetted them (`a_leader_that_cannot_vet_its_keys_gives_way_to_a_standby_that_has`). And the status said `admitting` for keys that refuse every batch.
