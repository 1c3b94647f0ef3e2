# A batch was acknowledged after the archive had lost its body

**Who found it.** An independent test of the core.

**How it showed.** The archive went back while two batches were being saved. The first caught the archive up, and the second then got 202 with no body there. After a lost disk it could not be proven.

**Cause.** A catch-up copies only the bodies that have ids, and a save trusted a write from before the catch-up.

**Fix.** A save writes its body again if the archive has been caught up since it began to write.

**Cost.** That write holds up other changes. An archive that loses a body, and no entry, still shows no sign of it until the next audit.

**Test.** `a_body_that_the_archive_loses_while_its_batch_waits_for_an_id_is_written_again`.
