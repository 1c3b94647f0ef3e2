# A repeated `ceremony accept` said that an accepted upload was not

**How it showed.** It was run again while the next upload was being accepted, and failed with a missing file. `ceremony check` could fail in the same way.

**Cause.** [A repeat](second-accept-called-the-upload-false.md) checks the ceremony's table, and the next accept deletes that. Every error was headed "the upload was not accepted".

**Fix.** If a check fails and the chain has grown meanwhile, both commands check the new table. If a repeat still fails, it says that the upload was accepted before.

**Test.** `a_check_follows_a_contribution_that_is_accepted_meanwhile`, in `crates/ceremony/tests/ceremony/stores.rs`.

**Cost.** Such a check starts again.
