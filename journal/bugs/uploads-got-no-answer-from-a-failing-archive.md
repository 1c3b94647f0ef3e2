# Uploads got no answer while the archive failed every write

**Who found it.** An independent test of the answers during [an outage of the archive](../archive-outages.md).

**How it showed.** The archive answered each write with 500. Of six uploads, a second apart, one got 503 and five got no answer.

**Cause.** The first failure ended the term, and the end of a term put every sealed upload in doubt, though the others still waited for their bodies. No 503 ends a doubt, so their connections were closed.
Every other end of a term did the same.

**Fix.** The term notes each batch whose change it begins, and only such a batch is in doubt. Any other goes to the next leader, and may be refused.
At each new epoch every coordinator also tests the archive with a small body, so a new leader learns of the fault with no upload.

**Cost.** One write and one delete for each coordinator and election. An upload that is not in doubt waits 4 s for the next leader, not 15 s. The status can say `admitting` for the 8 s in which a write has not yet failed.

**Test.** `only_the_batch_whose_change_has_begun_is_in_doubt_when_a_term_ends`, and on real processes `uploads_are_refused_while_the_archive_fails_every_write`.

**Still open.** In one run of three, that case's sixth upload got no answer all the same. The cause is not known, so the case is unchanged, and runs only when it is named.
