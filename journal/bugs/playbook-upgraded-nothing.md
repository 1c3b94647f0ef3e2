# `upgrade.yml` installed nothing, and reported success

**Who found it.** An independent test of the operator's tools.

**How it showed.** From one build of 0.2.0 to another, the playbook restarted every node. All of them still ran the old program.

**Cause.** Ansible's `apt` skips a package whose version is installed, and the last check compared only versions.

**Fix.** `site.yml` compares the installed program and units with the package's, and installs it again if they differ. `upgrade.yml` ends by comparing each running service's program with the package's.

**Cost.** Each run unpacks the package on each machine. The status still names only releases, so it does not show a mix of two builds of one.

**Test.** `moves_to_another_build` in `tests/deploy/playbook.py`.
