# `helm rollback` could make a second ledger

**How it showed.** After an upgrade, a rollback to the first revision ran `tutti ledger init` again. That does nothing to a ledger that exists. But if all
its disks had been lost, it made a new one, where the members should have waited for a restore. Only the high-water marks then kept ids from being reused.

**Cause.** The Job is rendered only on install, but Helm does not render a rollback: it applies the revision's stored manifest, Job and all.

**Fix.** No manifest of the chart runs `init`. The operator runs it once, in a coordinator's pod. A first fix, which disarmed the Job on each upgrade,
left a release that was never upgraded armed: [deployment.md](../deployment.md#who-creates-the-ledger) has each option. A `pre-rollback` hook that disarmed it too
needed a second ConfigMap of the same name, which kustomize refuses.

**Test.** `no_manifest_makes_a_ledger` in `tests/deploy/manifests.py`, and `lose_every_disk` in `tests/deploy/chart_faults.py`, on a real Kubernetes.

**Cost.** An install takes one more command.

**Found by** reading the chart.
