# `site.yml` deleted parts of the operator's own credentials

**How it showed.** The whole folder of credentials was in `/etc/tutti/credentials` on a worker, as it is if Ansible runs there with that as
`tutti_credentials`. `site.yml` deleted `coordinator/`, `ledger/` and `token` from it, and so two authorities' keys and the list of tokens.
Before the coordinators have been given them, those are the only copies. The documents say to keep that folder off the cluster, but nothing made sure.

**Cause.** The playbook took whatever it found there for a copy that it had made for an earlier role.

**Fix.** It deletes nothing from a folder that has `authority/` or `workers/`, which it never copies.

**Test.** `spares_the_operators_credentials`, in `tests/deploy/playbook.py`. It needs root, and runs with `cargo xtask deploy-test playbook`.

**Cost.** A machine that was given the whole folder by hand keeps it.

**Found by** testing the fix for [an old role's credentials](old-roles-credentials-stayed.md).
