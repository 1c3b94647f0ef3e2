# A transaction that the settler's node had dropped was mined in spite of `--hold-after`

**Who found it.** An independent test of the settler, from a lead of an earlier one.

**How it showed.** The node dropped a waiting transaction, and the settler was restarted with `--hold-after`. It sent nothing. Twelve blocks later a peer passed the old bytes on, and the held batch was settled.

**Cause.** A restarted settler withdrew only what its own node had. A signed transaction stays valid until its nonce is used, and a hold leaves no step to use it.

**Fix.** If a batch that this process did not send could be settled at the route's end, the settler uses up the free nonces that an earlier one could have signed. It does that once, however many later proofs the hold takes in.
After a rewind that has its proof, nothing more is sent, since the new step uses the nonce and leaves the old state.

A second independent test found two faults in that. A step that could not be sent, as for lack of a verifier, left the nonce free, so such a nonce is now used up too.
And the first version went by ids alone, so it paid after a rewind behind a settled batch, where no proof can be settled. It now looks at where each proof starts.
A third found that a later rewind hid an earlier one, and that a restore could take a held batch's proof away. So every fork now counts, and a hold always makes one.

## Behind a sound batch

A settler that could not send an earlier, sound step withdrew nothing behind that gap. A first try withdrew whenever any step failed, but then a broken signer made every turn fail at the withdrawal.
Reading the code for the same kind gave three ways in which the nonce at a fork stayed free:

| The step before the fork | Fix |
|---|---|
| cannot be sent, twice in a row, for its blobs, gas, price or verifier | Its own nonce is used up, so the old transactions behind it start from a state that the contract lacks. That holds under a hold too |
| has blobs, and the next has none, so no pool takes both | The fork's nonce is used up |
| is in the pool already, from the settler before the restart | If the node shows the same call, the settler goes on to the next step. That costs nothing |

Withdrawing for any fork at all was tried first. It paid a sixth transaction in three tests that need five, for a fork that no settler could have reached in one run of transactions.
A counter in the contract, which one transaction would raise, was not built. That transaction needs the operator's next nonce too, so it would win or lose the same race as a withdrawal, and deployed contracts lack it.

The tests are `abandoned_behind_a_batch_that_cannot_be_sent` and `abandoned_behind_the_only_batch_that_the_node_has_kept`.

## Cost and tests

**Cost.** Up to `--in-flight-max` withdrawals, of about 21,300 gas each, for each start under a hold. The same holds beside a lost batch, or a rewind that waits. Three tests had asserted that no such gas is spent. Two now count the withdrawals, and `held_back` limits them with `--in-flight-max`.

**Test.** `held_back_though_the_node_has_dropped_it` and `unused_nonces_are_used_up_only_if_a_batch_could_take_them`, in the settler's `each_batch_settles_once_whatever_happens`.
