# A following backup that reached no copy said that it was current

**Who found it.** A trial of the manual, as a new user.

**How it showed.** After a rotation of credentials the backup copied nothing, and its age stayed under three seconds. A restore lost 54 proofs.

**Cause.** A round compared the backup with the chain in the process's own memory. The process also kept its first credentials.

**Fix.** A round succeeds only if the archive or most mirrors have just shown the backup's end. Every `tutti ledger` command reads its credentials again for each new connection.

**Cost.** Three small files are read for each connection of a command.

**Test.** `a_follower_that_hears_neither_the_archive_nor_most_mirrors_is_not_current`, `a_caller_that_follows_its_credentials_outlasts_a_whole_rotation`.
