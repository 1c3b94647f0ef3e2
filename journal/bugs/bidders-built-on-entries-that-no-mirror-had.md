# Faults of the archive alone halted the ledger

**Found by** an independent test of the ledger.

**How it showed.** The leader and then two bidders died between the archive and the mirrors. The archive lost the first two of those entries, and the ledger halted at the hole, though every mirror was sound.

**Cause.** A bidder finished another's `Term` only if two were unconfirmed. So three entries could be in the archive alone, and a slot repeats only its parent.

**Fix.** A bidder finishes any unconfirmed `Term` or `Gap` before it adds its own. The model had passed that step already. Repairs that are cut short one after another can still stack their `Gap`s, since a closed era takes no append.

**Test.** `no_bidder_builds_on_two_entries_that_only_the_archive_has`.

**Cost.** One more append, in a takeover from a leader that had written nothing but its `Term`.
