# A result replaced a link that led to no file yet

**How it showed.** `--out` named a link to a file on another volume, which was not there yet. `circom pack`, `prove`, `generate` and `export-verifier` succeeded,
but put their result in the place of the link, so that volume never got it. `payments pack` followed the link, but took one to its new state for another file,
and wrote the state over the batch.

**Cause.** Both the writer and the check of outputs resolved a link only if its file existed.

**Fix.** Both follow links to their end, [as a backup does](backup-replaced-its-link.md).

**Test.** `a_result_goes_where_a_link_leads_though_nothing_is_there_yet`, in `end_to_end/files.rs`.

**Cost.** A command fails if the folder that its link leads to is missing.

**Found by** testing the fix for a backup's link.
