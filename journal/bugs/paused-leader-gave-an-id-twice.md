# A paused leader gave out an id that another batch had

**Found by** the ledger's model, and then shown on the real programs by an independent test.

**How it showed.** A leader was paused between the archive and the mirrors. The archive forgot its entry, and another leader gave the id out. One mirror then came back with an older disk, the first leader resumed, and its client got the same id.

**Cause.** The append trusted its reading of the archive for any length of time. The rules asked operators to wait until no write was under way, which no operator can know.

**Fix.** The writer looks at the archive again after the mirrors have answered, and a mirror takes no entry that was sent before it last forgot anything. The model then found [four more rules](../one-log/pauses.md) that a paused write needs.

**Test.** `an_entry_that_the_archive_forgot_during_a_pause_is_not_confirmed_without_it`, `a_mirror_that_has_forgotten_a_rival_takes_nothing_from_a_paused_leader` and `a_repair_does_not_overrule_the_archive_for_what_a_silent_mirror_may_have`.

**Cost.** [Four more reads for each entry, at once.](../one-log/pauses.md#the-cost) A repair now sometimes waits for a silent mirror.
