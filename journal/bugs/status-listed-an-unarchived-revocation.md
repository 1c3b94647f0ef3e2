# The status listed a revocation that the archive lacked

**Who found it.** An independent test of the core.

**How it showed.** Beside a slow archive, a status listed a name whose entry was still on its way. After a lost disk, that name was not revoked.

**Cause.** Each coordinator read the revoked names from the store every second, and did not compare the store with the archive.

**Fix.** A name that is new to a coordinator counts only once the archive has confirmed it. A new leader still reads every name before it takes on workers.

**Cost.** A standby that cannot reach the archive learns of no new revocation. It gives no orders meanwhile.

**Test.** `a_revocation_is_shown_only_once_the_archive_has_it`.

An independent test of this fix found that a standby with no archive in reach kept a revoked worker's link open. So a coordinator that cannot get the confirmation goes by the store. The test is `a_standby_that_has_lost_the_archive_closes_a_revoked_workers_link`.
