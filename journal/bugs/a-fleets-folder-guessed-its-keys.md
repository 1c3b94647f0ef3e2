# A fleet's folder, and a fleet's settings, guessed the keys

**How it showed.** After a change of keys on a fleet, `export-verifier --dir quillmark` wrote the contract for the first keys. With `keys` and
`queue = "inkwell"` both in the settings, or both in the environment or on the command line, it wrote the contract of the queue `default`.
`generate`, `pack` and `audit` chose in the same way. Nothing said so.

**Cause.** Only a folder of `tutti up` has a cluster to ask, and any other was taken to have never changed. `queue` overrode only a weaker `keys`, and
was otherwise ignored.

**Fix.** A folder with no cluster refuses, and names `--keys`, once it has a set that is neither the first nor in the folder of the queue that is asked for. A set that
`setup --dir` puts outside `DIR/keys` is noted in `DIR/keys-elsewhere`, so that it counts too. With a queue, a `keys` that has a set in a
folder of that queue's name is refused.

**Test.** `a_fleets_folder_does_not_guess_which_keys_are_in_service` and `a_queue_is_not_given_the_keys_at_the_top_of_the_store`.

**Cost.** A folder cannot tell another queue's keys from new ones, so a fleet with several queues needs `--keys` too. `--keys` with `--queue` makes
one more request of the store. A `keys` in the settings that names the top of a store [was fixed later](settings-meant-the-first-keys.md).
