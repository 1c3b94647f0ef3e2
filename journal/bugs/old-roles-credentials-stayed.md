# A machine kept the credentials of a role that it no longer had

**How it showed.** `site.yml` left a coordinator's keys and the admin token on a machine that was now only a worker, and a worker's on one that was now only a coordinator.

**Cause.** The playbook only ever copied credentials.

**Fix.** It deletes those of the roles that a machine does not have. It cannot reach a machine that has left the inventory.

**Test.** `takes_back_another_roles_credentials`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** A token that was put in `/etc/tutti/credentials` on a worker by hand is deleted too. Keep it elsewhere.

**Found by** reading the code.
