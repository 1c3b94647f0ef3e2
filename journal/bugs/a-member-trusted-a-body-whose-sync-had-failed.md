# A member trusted a body whose sync had failed

**Found by** an independent test of lost power, soon after [bodies moved into the journal](../one-log/members-store.md). No release had it.

**How it showed.** Each member's disk failed one sync during an upload. The batch was saved, and after a power cut no member had its first chunk.

**Cause.** Linux keeps such pages in memory, and never writes them. The next boot read the body from there, and its own sync passed, since the failure had been reported once.

**Fix.** A boot writes the bodies that no record of a sync follows into its new journal.

**Test.** `a_body_whose_sync_has_failed_is_written_again`.

**Cost.** After a crash, the last few chunks are written twice.
