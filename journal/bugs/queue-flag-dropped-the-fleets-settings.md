# `--queue` made `pack` forget the fleet in the settings

**How it showed.** With `keys` and `url` in the settings, `pack --queue inkwell` looked in `./keys/inkwell`, though the documents say that it asks the cluster. So did
`generate`, `export-verifier` and `audit`.

**Cause.** `--queue` [overrode both](settings-beat-the-command-line.md), since `keys` once meant the set at the top of the store. That stayed when these commands
[learnt to ask the cluster](settings-meant-the-first-keys.md).

**Fix.** It overrides `keys` only if there is no `url` to ask.

**Test.** `a_fleets_settings_mean_the_keys_that_are_in_service`, in `end_to_end/settings.rs`, and `a_flag_overrides_its_alternatives_from_a_weaker_source`.

**Cost.** With a fleet's settings, the keys in the current folder need `--dir .`.

**Found by** reading the code.
