# Uploads got no answer while the archive failed every write

**Who found it.** An independent test of the answers during [an outage of the archive](../etcd-ledger/archive-outages.md).

**How it showed.** The archive answered each write with 500. Of six uploads, a second apart, one got 503 and five got no answer.

**Cause.** The first failure ended the term, and the end of a term put every sealed upload in doubt, though the others still waited for their bodies. No 503 ends a doubt, so their connections were closed.
Every other end of a term did the same.

**Fix.** The term notes each batch whose change it begins, and only such a batch is in doubt. Any other goes to the next leader, and may be refused.
At each new epoch every coordinator also tests the archive with a small body, so a new leader learns of the fault with no upload.

**Cost.** One write and one delete for each coordinator and election. An upload that is not in doubt waits 4 s for the next leader, not 15 s. The status can say `admitting` for the 8 s in which a write has not yet failed.

**Test.** `only_the_batch_whose_change_has_begun_is_in_doubt_when_a_term_ends`, and on real processes `uploads_are_refused_while_the_archive_fails_every_write`.

## A second cause

That case still failed in 1 run of 24 on a busy machine. A standby is in doubt whenever a request that it has passed on gets no answer. It gives a request up as soon as the epoch changes,
and it asks the old leader ten times a second until then, so now and then one was under way. Only the next leader's id or final refusal ended a doubt, and beside a failing archive each leader said 503.
A leader's death did the same every time.

**Fix.** Once the seat has a later epoch, the earlier term can write no more. The coordinator that is in doubt then looks the upload up in the ledger itself, and the doubt ends if it is not there.
Waiting for the old leader's answer was rejected, since a dead leader gives none.

**Cost.** One more look-up, only for an upload that is in doubt.

**Test.** `an_upload_that_a_dead_leader_has_not_saved_is_refused_though_the_archive_fails`, and the first case, unchanged.
