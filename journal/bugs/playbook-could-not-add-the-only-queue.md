# `site.yml` could not add a queue to a cluster that had none

**How it showed.** After every queue had been removed, `site.yml` failed once `tutti_wait_seconds` had passed, and added none of `tutti_queues`.

**Cause.** It waits for the workers before it adds queues. That wait reads `tutti status`, and with no queue there is no status.

**Fix.** If the cluster answers that it has no queue, `site.yml` adds the queues first, and waits afterwards. `restart.yml` and `upgrade.yml`
still need a queue, since they stop nothing unless they can see that the cluster is whole.

**Test.** `adds_a_queue_where_there_is_none`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** With no queue in the cluster or in the inventory, `site.yml` succeeds without having seen the workers connect.
