# `tutti setup` destroyed a cluster's credentials

**How it showed.** An operator retires the first admin token, and deletes the file `token`. The documented setup for a change of
keys then replaced the three authorities, their private keys and the list of tokens, and exited with 0. So did a setup that
was refused, and `tutti up`.

**Cause.** The file `token` was written last, and so stood for all the rest. A folder without it was taken for an attempt that
had been cut short.

**Fix.** Credentials are made only in a folder that has none of their parts. They are made whole in a folder of their own
inside it, and then moved into place, all under a lock. So what an attempt leaves is never mistaken for somebody's credentials,
and the next run finishes it.

**Test.** `setup_keeps_the_credentials_after_their_first_token_is_retired`, end to end. In `net/src/credentials/creation.rs`: each
file missing, each file alone, a stop at each step, and several runs at once.

**Cost.** None. A folder that has only a part of the credentials is no longer filled up; `setup` says so.
