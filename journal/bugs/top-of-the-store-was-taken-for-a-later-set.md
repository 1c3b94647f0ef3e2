# `export-verifier` wrote the contract of removed keys, if the top of the store had the same

**How it showed.** A queue began with the same keys as `default`, in its own folder, and then changed them. With the fleet's settings, `export-verifier` wrote
the contract of the removed keys, and `generate` made batches for them.

**Cause.** The settings' `keys` may be the top of the store, or one set's folder. It was taken for a set's folder if it had that set's verifying key.

**Fix.** The current set is looked for inside `keys` first. `keys` passes for another set's folder only if it also has that set's name.

**Test.** `a_fleets_settings_do_not_mean_removed_keys_that_are_also_at_the_top`, in `end_to_end/key_folders.rs`.

**Cost.** A renamed copy of a set that is not current must be given as `--keys`, and not in the settings.
