# A change to keys with fewer accounts failed a valid batch

**Who found it.** An independent test of what proofs say.

**How it showed.** The old keys had `--accounts-max 64`, and the new ones 32. After the switch, a batch for the old keys named account 39. It was saved
under the new keys and failed, and the next batch failed with it.

**Cause.** A batch goes to the first set of keys whose splitter takes it. The splitter wrapped an account beyond the entries round, and only a worker objected.
The same happened on going back after a switch, and on a change from keys with no cut.
[Steps that were run by another wasm](steps-run-by-another-wasm.md) are of the same kind.

**Fix.** The splitter refuses a batch that names an existing account beyond the entries, so the batch goes to the other set. With no other set it gets 422,
which names the payment. A payment to an account that does not exist is invalid under any keys, and still fails in its turn.
The refusal is not "too large", since that advises several batches, which would not help.

`keys add` asks for no force when the room shrinks. No default lowers it, and no batch fails for it any more.

**Cost.** One comparison for each account that a payment names.

**Test.** `accounts_beyond_the_keys_stay_in_the_tree_and_no_payment_can_name_them`, and end to end
`a_batch_that_names_accounts_beyond_the_new_keys_is_proven_under_the_old`.

## The fix stopped a queue after an upgrade

**Who found it.** An independent test of this fix.

**How it showed.** The release before had saved such a batch. After the upgrade it got no outcome, and nor did any batch behind it, until it was cancelled.

**Cause.** The splitter refused saved batches too, and a leader takes that for a fault of its own, and tries for ever. Any new refusal in a splitter would do the same.

**Fix.** A splitter is told when its batch is saved already (`Splitter::expect_saved`). Payments then leave the accounts to a worker, so the batch fails in its turn.

**Cost.** None.

**Test.** End to end, `a_saved_batch_that_would_now_be_refused_fails_in_its_turn`, on a ledger of `55409c0c`.
