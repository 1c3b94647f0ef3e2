# The playbooks waited for a worker that had left the inventory

**How it showed.** A worker was gone for good, and was taken out of the inventory. From then on `site.yml`, `restart.yml` and `upgrade.yml` all failed as they waited for the workers.

**Cause.** They waited for as many as the leader expects. Only a restart gives it the lower number, and
`restart.yml` [restarts nothing until the cluster is whole](playbook-restarted-a-cluster-that-was-not-whole.md).

**Fix.** If the leader expects more workers than the inventory has, the playbooks wait for the inventory's number, with their keys.

**Test.** `goes_on_without_a_worker`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** The playbooks ask for the status every 2 s, and not four times a second.
