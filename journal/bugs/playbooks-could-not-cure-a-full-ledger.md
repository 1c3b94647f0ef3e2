# The playbooks could not apply the cure for a full ledger

**How it showed.** The ledger was full, and every node was up. With a higher `memory-mib` in the inventory, `site.yml` and `restart.yml` both failed,
nothing was restarted, and uploads still got 503.

**Cause.** The wait for the workers needed `tutti status` to succeed. Its exit code says whether the queue admits batches, not whether the cluster is whole.

**Fix.** The waits go by the status that is printed. They still wait while the leader cannot open a queue's keys, or workers are connecting or fetching.

**Test.** `cures_a_full_ledger`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** A playbook that succeeds no longer shows that batches are admitted. `tutti status` does.
