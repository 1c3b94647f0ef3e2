# A queue that was added again did not come back with its keys

**How it showed.** In two ways, each after `keys switch v2` and `queue remove default`:

- A plain `queue add default` made `first` current, though it had been removed. Batches for `v2` got 422, and those for the removed keys were proven.
- With `--keys-folder v2`, `first` was taken out of service, though nobody had removed it. Under `--keep-outcomes`, the last proof of its chain was then pruned.

**Cause.** With no folder given, `add` always opened the one with the queue's name. And the ledger always left only the given keys in service.

**Fix.** If that folder holds keys that the queue has switched from, `add` opens the queue's current ones. A queue that is added again with its
current keys keeps both its sets. Keys that are new to the name, or that `--keys-folder` names, replace both as before.

**Tests.** `a_queue_that_is_added_again_has_the_keys_that_it_had`, in `end_to_end/changing_keys.rs`, and
`a_name_that_is_added_again_keeps_the_last_proof_of_its_previous_keys`, in `ledger/tests/queues.rs`.

**Cost.** To come back with the earlier keys takes `--keys-folder`.

**Found by** testing the fix for [the queue that was pruned](queue-that-was-added-again-was-pruned.md).
