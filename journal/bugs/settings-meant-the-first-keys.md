# A fleet's settings meant the first keys for ever

**How it showed.** After a change of keys, `export-verifier` with the fleet's settings wrote the contract of the old keys, and said nothing. `generate`, `pack` and
`audit` chose in the same way.

**Cause.** The nodes share the setting `keys`, so it names the top of the store. The commands took it as they take `--keys`: for exactly one set.

**Fix.** If `keys` comes from the file or the environment, they ask the cluster at the settings' `url` for the queue's current set, and check its key's
digest. A `keys` that names one of the queue's later sets is taken as it is. With no `url` they refuse, unless `keys` is a folder with one set.

**Test.** `a_fleets_settings_mean_the_keys_that_are_in_service` and `settings_that_name_no_cluster_do_not_guess_which_keys_of_a_store_are_in_service`.

**Cost.** With such settings, these commands need a token and a cluster that answers within 60 s, or else `--keys`.

**Found by** reading the code.
