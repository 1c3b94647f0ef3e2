# With no archive, going on from another copy proves a batch that has shown as lost

**Who found it.** An independent test of the operator's tools.

**How it shows.** A restore published some ids as lost. The operator then went on from a member's copy that was set aside, in which those batches waited, and they were proven. A later backup that is restored onto an empty disk does the same.
A client that had sent such a batch again has two proofs of it.

**Cause.** Both procedures replace the ledger. With no archive, only the replaced ledger knows which ids have shown as lost. A coordinator's high-water mark has the last ids, and no outcomes.

**Not fixed.** The marks would have to keep the ids that each restore has lost, and a restore would have to read them. That changes a format, and was not tried. The procedure now says to cancel such batches before the workers start.

A cure with today's marks was worked out on paper, and rejected. A mark has its restore's last ids, so a coordinator could cancel each waiting batch up to those, in any ledger from another restore.
But those ids also cover the batches that waited through the first restore, and never showed as lost. To repeat a restore from the same backup would then cancel saved batches, which is worse.

**Test.** The expected failure `with_no_archive_a_batch_that_has_shown_as_lost_gets_no_new_proof`.
