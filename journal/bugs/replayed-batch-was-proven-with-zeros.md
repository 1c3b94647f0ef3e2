# After a replay, a batch was proven with a seed of zeros

**Who found it.** An independent test of the archive, and a review of the design.

**How it showed.** A coordinator lost its disk while a batch waited, and one read of that body failed its checksum during the replay. Two clusters that shared no
seed then published the very same proof, so the proof hid nothing.

**Cause.** The archive's log holds records with zeros for the seed, and keeps the real seed with the body. A replay that could not read the body kept the zeros,
and trusted that a batch with no chunks gets no proof. But a later read took the body from the archive, and dropped the seed beside it. The same zeros went on into
backups, and into the archive's own copy of the body when a leader wrote that again.

**Fix.** A record's seed is an `Option`, and zeros on disk decode to `None`, which no combiner takes. The leader asks `Term::seed_of`, which takes the drawn seed from
the archive and saves it in the record. If the body is sound and the archive is known to lack the seed, the leader draws a new one, and saves it in both places before any proof.
A read that fails decides nothing.

**Cost.** One more change for such a batch. The bytes on disk are as before, so an earlier build that leads during a rolling upgrade still has the bug.

**Test.** `a_body_that_turns_up_after_a_replay_is_proven_with_its_drawn_seed` and `a_batch_that_has_zeros_for_its_seed_in_every_copy_gets_a_new_seed_for_good`.

## After a step back

An independent test of the operator's tools saw in the code that `55409c0c` also takes the zeros that this release's replay has stored. On real processes, that build then made another proof than the drawn seed gives.
It is open: that build writes the same zeros in its own replays, and cannot be changed. A record that it cannot read would stop the queue instead, as for [a batch that waits again](lost-outcome-was-not-proven-again.md). That was not tried.
The expected failure is `a_step_back_proves_no_batch_with_zeros_for_its_seed`.
