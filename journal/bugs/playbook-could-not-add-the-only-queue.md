# `site.yml` could not add a queue to a cluster that had none

**How it showed.** After every queue had been removed, `site.yml` failed once `tutti_wait_seconds` had passed, and added none of `tutti_queues`.

**Cause.** It waits for the workers before it adds queues. That wait reads `tutti status`, and with no queue there is no status.

**Fix.** With no queue, `tutti status --json` still names the live workers. The playbooks wait for each name in the inventory, so `restart.yml` works
then too. They used to count workers, and one that had left the inventory could make up for a dead one.

**Test.** `adds_a_queue_where_there_is_none`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.
The last two checks of `tests/deploy/templates.py` run the wait alone.

**Cost.** A worker that is down for good must leave the inventory before a playbook goes on. `upgrade.yml` still needs a queue, to learn the releases.
