# Listings of the packs grew with the ledger

**Who found it.** An independent test of the cluster after years of service.

**How it showed.** In a bucket that takes 150 ms for a page, the status failed after a month of sixteen queues. After five months a backup stopped, could not be restored, and the archive was not mended.
Timing each page ended those failures, but each listing would still have taken 25 minutes and a gigabyte after ten years. A mirror's answer would have outgrown its frame after five.

**Cause.** The tender, the scrub, the backup, the status, `mend`, a restore, and each leader of a restored ledger listed all of `chain/packs/`.

**Fix.** [Packs are found by their numbers](../ledger-age.md), and a copy notes how many it has been found to have.

**Cost.** A pack that vanishes from among the old ones is found within 9 days at ten years, and not within ten minutes. `tutti ledger status --quick` does not look for it.

**Test.** `nothing_that_a_running_cluster_does_costs_more_with_age`, `nor_does_it_after_a_restore`, and `a_gap_among_old_packs_is_found_by_an_audit_at_once_and_mended_in_its_turn`.
