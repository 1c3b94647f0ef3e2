# Settings, playbooks and launchers assumed the first, healthy run

**Test the tools on a cluster that has changed or is broken, and run the documents' commands.**

The settings' file, `tutti up`, [the playbooks and the chart](../deployment.md) were first tried on new, whole clusters. Operators use them most when a cluster
has lost a machine, is full, or is being changed.

## What we learned

- **A setting is not a default.** Values from the file reached clap as defaults, which skip its rules between flags.
- **Ask whether the whole cluster is sound before a restart,** and not only the role that restarts. "Admits batches" is another question.
- **A playbook must remove as well as copy, and only what it put there.**
- **Helm replays a stored manifest on a rollback,** so a step that must run only once cannot be in the chart's manifests.
- **Commands in a page rot unless a test pastes them.**

## The bugs

Lost data:

- [The settings' file beat `--dir`](../bugs/settings-beat-the-command-line.md)
- [`tutti queue set` pruned a queue's proofs by the coordinators' setting](../bugs/settings-pruned-another-queue.md)
- [`site.yml` deleted parts of the operator's own credentials](../bugs/playbook-deleted-the-operators-credentials.md)
- [A coordinator with a stale archive, or with none, led in silence](../bugs/leader-with-a-stale-archive.md)
- [`no-archive = false` turned the archive off](../bugs/a-switch-set-to-false-cancelled-a-setting.md)
- [Adding a removed queue again deleted its proofs](../bugs/adding-a-removed-queue-deleted-proofs.md)

Wrong answers:

- [`submit` dropped `--rewind-from` beside an idempotency key](../bugs/rewind-from-was-dropped.md)
- [`helm rollback` could make a second ledger](../bugs/rollback-made-a-second-ledger.md)
- [The documented step back proved a cancelled batch](../bugs/step-back-proved-a-cancelled-batch.md)
- [The build without an archive refuses a backup that has a smaller size's key](../bugs/oldest-build-refuses-todays-backup.md)
- [`upgrade.yml` installed nothing, and reported success](../bugs/playbook-upgraded-nothing.md)
- [A stray ledger took the running fleet, or denied a saved batch](../bugs/stray-ledger-took-the-running-fleet.md)

Who gets in, and what they can do:

- [A machine kept the credentials of a role that it no longer had](../bugs/old-roles-credentials-stayed.md)
- [`site.yml` gave one worker's key to all the others](../bugs/playbook-spread-a-workers-key.md)

Crashes and hangs:

- [After a worker was revoked, `tutti up` never resumed its cluster](../bugs/up-waited-for-a-revoked-worker.md)
- [`tutti up` waited for ever after the list of tokens was begun again](../bugs/up-waited-with-an-unlisted-token.md)
- [The playbooks waited for a worker that had left the inventory](../bugs/playbooks-waited-for-a-removed-worker.md)
- [The playbooks could not apply the cure for a full ledger](../bugs/playbooks-could-not-cure-a-full-ledger.md)
- [The ledger's guide left the guards' port closed to coordinators](../bugs/guards-port-was-closed.md)
- [`tutti up --detach` waited in silence after a loss](../bugs/up-waited-in-silence-after-a-loss.md)
- [`helm rollback` to chart 0.2 reported success, and stopped the proving](../bugs/rollback-to-an-old-chart-stopped-proving.md)

Other broken promises:

- [`tutti up` did not resume at once, and could lose a stopped node's port](../bugs/up-loses-its-ports.md)
- [`tutti up` never found a slow cluster ready](../bugs/up-never-found-a-slow-cluster-ready.md)
- [`restart.yml` restarted nodes of a cluster that was not whole](../bugs/playbook-restarted-a-cluster-that-was-not-whole.md)
- [`--queue` made `pack` forget the fleet in the settings](../bugs/queue-flag-dropped-the-fleets-settings.md)
- [Flags from the settings' file skipped the rules between flags](../bugs/settings-skipped-the-rules-between-flags.md)
- [With no queue, `tutti up` started revoked workers again](../bugs/up-with-no-queue-started-revoked-workers.md)
- [The README's block for a lasting cluster failed when it was pasted whole](../bugs/readme-failed-when-pasted.md)
- [With no time to wait, the playbooks did not check the workers](../bugs/playbooks-skipped-the-wait-for-workers.md)
- [`restart.yml` restarted workers while coordinators were down](../bugs/playbook-restarted-workers-with-coordinators-down.md)
- [`site.yml` could not add a queue to a cluster that had none](../bugs/playbook-could-not-add-the-only-queue.md)
- [A coordinator that could take no batch was ready](../bugs/useless-coordinator-was-ready.md)
- [A lone coordinator with `--no-archive` was never ready](../bugs/lone-coordinator-with-no-archive-was-never-ready.md)
- [A circom rollup changed its curve with no force, and BN254 got a contract unasked](../bugs/bn254-without-asking.md)
