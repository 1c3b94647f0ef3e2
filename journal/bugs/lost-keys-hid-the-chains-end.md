# After a restore that lost a change of keys, the chain forked

**Who found it.** An independent test of the operator's tools, in two ways.

**How it showed.** The ledger was lost, and the archive had gone back to before a `keys switch`. Second copies gave the later proofs back, but the chain did not go on from the last of them. A replayed batch was proven, and the valid one failed.

**Cause.** A proof whose set of keys is lost does not say which chain it is of.

- If the archive had the `keys add`, the restore kept such a proof's record, but did not follow it. The leader follows only the proofs of ids that have no record.
- The leader counted such a proof only if it started at the chain's end. A rewind does not, so it and all later proofs were passed over.

**Fix.** The restore and the leader have one rule. Such a proof is of a chain if it starts at that chain's end, or if an earlier proof under the same set has.

**Rejected.** Counting every rewind would move the old chain's end to a state of another circuit, if the lost keys had begun a new chain.

**Cost.** None that a user would notice.

**Test.** `the_chain_goes_on_from_the_last_proof_under_keys_whose_switch_is_lost_even_past_a_rewind`.

## No proof follows on

This is open. If the first proof under the lost keys that a look finds is a rewind, or the chain had no proof before it, nothing ties those keys to the chain.
The outcome names its verifying key, which could be matched once the operator has added those keys again. But the ledger does not read outcomes, and a batch may be judged before that.
The expected failure is `the_chain_follows_lost_keys_whose_first_proof_rewinds`.
