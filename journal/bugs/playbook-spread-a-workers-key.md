# `site.yml` gave one worker's key to all the others

**How it showed.** Ansible ran on a worker, with `/etc/tutti/credentials` as `tutti_credentials`. In each run after the first, every other worker held that
worker's certificate and private key for some seconds. If the run was cut short there, they kept it, and their new links were refused until the next run.

**Cause.** The playbook copied all of `worker/`. On that machine it had itself put `own.pem` there. Only a later task gave each worker its own again.

**Fix.** Of `worker/`, it copies only `ca.pem`.

**Test.** `gives_no_worker_anothers_key`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** None. A key that was spread stays valid until its worker is revoked.
