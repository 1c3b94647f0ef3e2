# A trial's credentials were committed

**How it showed.** `04bc1f4` holds a whole `credentials/` folder, with its authorities' keys and an admin's token. `dbdbb4a` removed it.
`tutti setup` keeps the credentials that it finds, so a cluster that was set up in the root of a checkout between the two is open to anyone.

**Cause.** `tutti setup` with no `--dir` writes to the current folder, and git did not ignore what it wrote.

**Fix.** Git ignores `/credentials/` and `/keys/`, and [the changelog](../../CHANGELOG.md) tells such a cluster to make new credentials.
They are still in the history, so `tutti setup` and `tutti up` refuse a folder that trusts their authority.

**Test.** `the_credentials_that_were_once_published_are_not_kept`.

**Cost.** None.
