# `tutti up` wrote a test key over a real verifying key

**How it showed.** With `manifest.json` missing from a real setup's folder, `up` made insecure keys there. The `verifying-key.hex` that
verifiers are given was then one that anyone can forge for, and the real one was gone.

**Cause.** A store counted as empty if it had no manifest.

**Fix.** [No setup replaces a verifying key](setups-overwrite-keys.md). It goes on only if it finds the very same key, as when a
ceremony's setup carries on.

**Test.** `a_real_verifying_key_is_not_replaced_when_its_manifest_is_missing`, end to end.

**Cost.** If a real setup without a ceremony is killed between its last two writes, its verifying key must be deleted by hand. The error says so.
