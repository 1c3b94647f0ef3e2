# The members erased the archive when their disks returned

**Found by** an independent test of the ledger.

**How it showed.** All three lost their mounts under load. Each was given its disk back and restarted, and each erased its ledger.

**Cause.** A member spared its ledger only if the others' catalogue had no name at all. A write that was under way had landed in it.

**Fix.** A ledger is spared whenever the other catalogue has no label, and a cold start prefers any ledger to such a catalogue.

**Test.** `a_write_that_lands_in_a_new_catalogue_erases_no_disk_that_returns`.

**Cost.** None.
