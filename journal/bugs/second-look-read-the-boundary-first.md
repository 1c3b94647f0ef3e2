# An append's second look could read the boundary first

**Who found it.** The ledger's model, in one seed of 200,000, once a change of the restore had reshuffled its draws.

**How it showed.** The archive forgot an entry, and was refilled. The paused writer then reached the mirror, and read the boundary. The mirror forgot, a repair closed the era without the entry, and a stale bidder copied the entry back into the archive.
The writer's late read of its slot then confirmed an entry that the repair had dropped.

**Cause.** The second look made its reads at once. An open boundary shows that a repair will see the entry only if the slot had the entry before.

**Fix.** The second look reads the slots, and then the boundary. A writer is spared that order if most mirrors that took the entry then show the same life, and no later era.

**Cost.** One more round trip in each append, to the mirrors or else to the archive.

**Test.** `an_era_that_closes_while_the_second_look_reads_its_slot_confirms_nothing`, and the model's mutant `SecondLookInAnyOrder`.
