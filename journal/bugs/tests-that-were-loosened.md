# Tests were loosened until they could hide a fault

**Who found it.** A review of the tests' history.

**Cause.** Each change got a test past a crowded machine or a new behaviour, and dropped a check on the way.

| Test | What it had lost | Now |
|---|---|---|
| `a_joined_worker_proves_and_comes_back_until_its_token_is_taken_off_the_list` | that a rival for its name never disconnects a joined worker | The check is back |
| `five_hundred_and_twelve_workers_join_at_once` | its bound: each worker could dial without limit | Each dials once, with two connections. That took 10 s at a load of 140 on 32 cores, and a handshake may take 20 s |
| circomlib's circuits | the default, in which the cluster runs each step's wasm | They run both by the wasm, and with no fuel under `--skip-asserts` |
| The harness's revocation, and `a_new_leader_knows_every_revocation_from_its_first_moment` | that a revocation needs no force | A connected worker is revoked unforced. Only a name that no worker has is forced |
| The chart's `roll_back_too_far` | any reason for the failure: a broken `helm` passed | The history must have no earlier chart, and Helm must say that the revision is gone. This has not been run on Kubernetes |

**Fix.** Only the tests changed. The system passed each that was run.

**Cost.** None.
