# `helm rollback` could make a second ledger

**How it showed.** After an upgrade, a rollback to the first revision ran `tutti ledger init` again. That does nothing to a ledger that exists. But if all
its disks had been lost, it made a new one, where the members should have waited for a restore. Only the high-water marks then kept ids from being reused.

**Cause.** The Job is rendered only on install, but Helm does not render a rollback: it applies the revision's stored manifest, Job and all.

**Fix.** The Job takes its command from a ConfigMap, which is a hook of installs and upgrades. An install sets it to `init`, and an upgrade to `status`.
A rollback runs neither hook, so its Job only looks at the ledger.

**Test.** `roll_back_onto_lost_disks`, in `tests/deploy/chart.py`. It needs root, and runs with `cargo xtask deploy-test chart`.

**Cost.** With `helm install --no-hooks` the Job cannot start. `helm uninstall` leaves the ConfigMap, which the next install replaces.

## What is left

A test of this fix ran Helm 4 against a stand-in for the API server. Only an upgrade changes the ConfigMap. So after `helm install` and
`helm uninstall --keep-history`, `helm rollback` brings back a Job that still runs `init`. So does a rollback to a first revision that an older chart rendered.

We tried a second ConfigMap of the same name, as a `pre-rollback` hook that says `status`. That cured the first case, but kustomize refuses
a manifest that has one name twice, so it would break installs that work. Under another name, `helm template | kubectl apply` would apply it, and never make a ledger.

**Found by** reading the code.
