# `restart.yml` restarted workers while coordinators were down

**How it showed.** With two of three coordinators stopped, `restart.yml --limit workers` restarted every rack, and succeeded. No batch was harmed.

**Cause.** Only the coordinators' play asked them whether they were up. [An earlier fix](playbook-restarted-a-cluster-that-was-not-whole.md) made
each rack wait for the ledger and the workers, but not for the coordinators.

**Fix.** Each rack first waits for every coordinator's `/readyz`.

**Test.** `stops_nothing_while_another_role_is_down`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** One more request to each coordinator for each rack.
