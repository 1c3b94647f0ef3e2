# An `add-token` undid a `remove-token`

**How it showed.** Run at the same time, both exited with 0, and the removed admin token was still listed, or the printed one was not.

**Cause.** Each command read the list, changed it and replaced it, with no lock, and through the same temporary file.

**Fix.** Every `tutti credentials` command that changes the folder first locks it, as the making of the first credentials does. That
also keeps `add-worker` from signing with the old authority in the middle of `rotate switch`.

**Test.** `changes_to_the_credentials_take_turns_and_none_undoes_another` holds the lock, sees four commands wait, and lets them all go at once.

**Cost.** None.
