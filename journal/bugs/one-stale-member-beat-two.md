# One member's stale disk beat two newer ones

**Found by** an independent test of the ledger.

**How it showed.** The members had once run without their disks. Much later, one started without its disk again, at a cold start. What lay under its mount point won, and the others overwrote their ledger.

**Cause.** A cold start compared the logs of two catalogues by their terms, and the stray catalogue's terms had begun later.

**Fix.** [A catalogue has an identity.](../one-log/members.md#two-catalogues) A cold start takes the best log of the ledger that the most disks have. A member sets any other ledger aside, without its bodies.

**Test.** `one_disk_of_another_ledger_loses_to_two_and_is_set_aside_without_its_bodies`, `two_ledgers_on_equally_many_disks_wait_for_the_operator` and `stored_disks_with_a_label_open_whole_and_get_an_identity`.

**Cost.** One entry in a catalogue's life. No format changes.
