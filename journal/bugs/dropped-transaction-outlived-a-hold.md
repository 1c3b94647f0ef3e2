# A transaction that the settler's node had dropped was mined in spite of `--hold-after`

**Who found it.** An independent test of the settler, from a lead of an earlier one.

**How it showed.** The node dropped a waiting transaction, and the settler was restarted with `--hold-after`. It sent nothing. Twelve blocks later a peer passed the old bytes on, and the held batch was settled.

**Cause.** A restarted settler withdrew only what its own node had. A signed transaction stays valid until its nonce is used, and a hold leaves no step to use it.

**Fix.** If a batch that this process did not send could be settled at the route's end, the settler uses up the free nonces that an earlier one could have signed. It does that once, however many later proofs the hold takes in.
After a rewind that has its proof, nothing more is sent, since the new step uses the nonce and leaves the old state.

A second independent test found two faults in that. A step that could not be sent, as for lack of a verifier, left the nonce free, so such a nonce is now used up too.
And the first version went by ids alone, so it paid after a rewind behind a settled batch, where no proof can be settled. It now looks at where each proof starts.
A third found that a later rewind hid an earlier one, and that a restore could take a held batch's proof away. So every fork now counts, and a hold always makes one.

**Still open.** A settler that cannot send an earlier, sound step withdraws nothing behind that gap. We had it withdraw whenever any step failed. But then a broken signer made every turn fail at the withdrawal, and sound steps paid for one too.

**Cost.** Up to `--in-flight-max` withdrawals, of about 21,300 gas each, for each start under a hold. The same holds beside a lost batch, or a rewind that waits. Three tests had asserted that no such gas is spent. Two now count the withdrawals, and `held_back` limits them with `--in-flight-max`.

**Test.** `held_back_though_the_node_has_dropped_it` and `unused_nonces_are_used_up_only_if_a_batch_could_take_them`, in the settler's `each_batch_settles_once_whatever_happens`.
