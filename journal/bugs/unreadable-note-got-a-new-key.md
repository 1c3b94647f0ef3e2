# `submit` took a new key when it could not open its note

**Found by** a search for errors that are taken for absence.

**How it showed.** A killed run was repeated after its home folder had turned read-only. The file was saved twice, with no warning.

**Cause.** Any error in the first folder led on to the second.

**Fix.** The command first lists each folder. If that fails, or if a folder has a note for the file and cannot be used, it sends nothing.

**Test.** `a_note_that_cannot_be_opened_is_an_error_and_gets_no_new_key`.

**Cost.** Such a run needs `--id` or `--idempotency-key` until the disk is mended.
