# The deployment's old tests

| Old test, in `tests/deploy` or `deploy/monitoring` | The new test that has its fault, or the mechanism that is gone |
|---|---|
| `manifests.py`: `an_archive_is_declined_only_by_name` | No ledger goes without an archive. `there_is_exactly_one_archive`, `removed_values_are_refused_with_advice` |
| `manifests.py`: `ledger.members=auto` is refused where nothing can be looked up | `auto` is gone: `archive.members` is always a number. The stories `install` and `upgrade-to-members` refuse a change of it |
| `manifests.py`: `no_manifest_makes_a_ledger` allowed only a member | It allows `ledger backup` too, and also looks at hooks and probes |
| `templates.py`: `an_archive_is_declined_only_by_name` | `mistakes_and_removed_variables_are_refused`, `members_take_the_archives_place` |
| `release.py`: no pod is ready before `init` | Readiness is the pod's own. `start_ledger` wants every copy ready, and `tutti ledger status` to fail |
| `chart_upgrade.py`: from chart 0.2, with its refusals of a missing join token and of its ConfigMap | `with_an_archive` and `with_no_archive` start from chart 0.3. The ConfigMap's refusal is gone with the upgrade in place. They meet the join token's refusal too |
| `chart_faults.py`: `lose_every_disk` ran `restore` | The same story, with no command: mirrors fill themselves |
| `chart_faults.py`: `backup` copied a file out and in | The same story, with `backup.claim` |
| `chart_faults.py`: `change_disks` changed the members' disks with no restart | It changes the coordinators'. The story `backup` has the members' refusals |
| `chart_faults.py`: `dead_node` asked the members themselves how many work | It asks the leader, after the restarted pod is ready |
| `playbook.py`: `restores_from_the_archive`, by `tutti_restore` | `refills_from_the_archive`, `restores_from_the_backup` |
| `playbook.py`: `cures_a_full_ledger`, by `memory-mib` | etcd's quota is gone. `cures_a_cluster_that_refuses_batches` has the playbooks' part |
| `playbook.py`: `moves_to_release` counted the nodes of a made-up next release | That build is gone, so **no test has two releases in one cluster**. The test checks each machine's package, and `moves_to_another_build` its program |
| `playbook.py`: Debian's etcd is inactive | No playbook installs etcd |
| `alerts.test.yml`: an archive that stays behind | The archive is never behind. The tests of `TuttiArchiveDown` and `TuttiLedgerWarning` |
