# With no time to wait, the playbooks did not check the workers

**How it showed.** With `tutti_wait_seconds` below 2, `restart.yml` restarted a coordinator while a worker was down.
And with ansible-core 2.14, which Debian 12 has, one status that failed ended the wait with an error.

**Cause.** Ansible ignores `until` in a task that has no retries. The older release also parses the status before it looks at the exit code.

**Fix.** There is always one retry, and the exit code is a condition of its own, which comes first.

**Test.** `checks_the_workers_with_no_time_to_wait`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.
That uses 2.19, so the older release was tried only by hand.

**Cost.** None.

**Found by** testing the fix for [a worker that had left the inventory](playbooks-waited-for-a-removed-worker.md).
