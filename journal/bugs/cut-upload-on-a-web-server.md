# `ceremony accept` succeeded for a cut upload on a web server

**How it showed.** Ada's upload was accepted. Ben used the same folder, and was killed while he saved his table. Given that folder's `http://` URL, `accept`
exited with 0, and said that the ceremony had all of the upload's contributions. He was not in the ceremony.

**Cause.** [The last fix](accept-passes-a-cut-upload.md) lists the upload's tables, which a web server does not allow. Nor can Ben's table be asked for,
since its name comes from his record, which is written last. So every file that can be read is the same as when Ada's accept is repeated.

**Fix.** `accept` cannot tell, so it does not claim success. It checks the ceremony's table and deletes the old ones, which is all that a repeat has left to do.
Then it fails, and says what each case means.

Writing the record first, or deleting the old table first, would break a ceremony that is named as its own `--out`, if that run were killed.
A file that marks an unfinished upload would tell the cases apart, but changes what an upload holds.

**Test.** `an_upload_that_was_cut_short_gets_an_error_from_a_web_server_too`, in `end_to_end/ceremony.rs`.

**Cost.** An accept from a web server that is repeated after it has added its record exits with 1, though it says that nothing is left to do.
