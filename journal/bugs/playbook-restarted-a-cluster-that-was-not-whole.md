# `restart.yml` restarted nodes of a cluster that was not whole

**How it showed.** With a worker down, it restarted the first ledger member and coordinator, and only then failed. With a member down, `--limit WORKER`
restarted that worker and succeeded.

**Cause.** Before it stopped anything, each play looked only at the role that it restarts.

**Fix.** Each coordinator and each rack now waits for both the ledger and the workers first.

**Test.** `stops_nothing_while_another_role_is_down`, in `tests/deploy/playbook.py`. That needs root, and is run by `cargo xtask deploy-test playbook`.

**Cost.** Two more status commands for each coordinator, and a check of the ledger for each rack.

**Found by** checking a cluster against [the promises](../../harness/promises.md).
