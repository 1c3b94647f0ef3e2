# A restore or a backup took a member's folder for an embedded ledger

**How it showed.** With `members` at the top of the settings and `data-dir` in `[ledger]`, `tutti ledger restore` made an embedded ledger in the
member's folder, and said "Restored". `tutti ledger backup` looked there too.

**Cause.** A `data-dir` from a stronger source overrides `members`, and a table is stronger than the top of the file.

**Fix.** The `data-dir` of `[ledger]` is the member's own, and overrides nothing. One in `[ledger.restore]`, the environment or the command line still does.

**Test.** `a_members_folder_is_not_taken_for_an_embedded_ledger`, end to end.

**Cost.** None.

**Found by** reading the code.
