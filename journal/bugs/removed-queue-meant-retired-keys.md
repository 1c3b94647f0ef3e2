# Commands took retired keys for a queue that had been removed

**How it showed.** In the folder of a `tutti up`, `default` changed to `v2`, proved a batch, and was removed. `export-verifier --dir` then wrote
the contract of `first`, which accepts none of that queue's proofs.

**Cause.** A queue that the cluster does not list was taken for one that is yet to be added, whose keys are in the folder of its name.

**Fix.** The command asks the cluster for that name's last verifying key. If there is one, and the folder has another, it refuses and asks for `--keys`.
`audit`, `generate` and `pack` share that code.

**Test.** `a_removed_queue_does_not_mean_keys_that_it_had_left`, end to end.

**Cost.** New keys in a removed queue's folder need `--keys` until the queue is added again.
