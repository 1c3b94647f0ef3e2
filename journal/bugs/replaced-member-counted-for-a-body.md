# A member that was replaced during a save still counted as a copy of the body

**How it showed.** One member takes a body, and is replaced with an empty disk. Its guard finds no record of that batch yet, so the member works. A second member then completes the majority.
The client had its id while one disk had the body, until a guard's next round, about a second later. With no archive, the loss of that disk lost the body.

**Fix.** Before any upload is acknowledged, a first one or a repeat, the coordinator waits until most members have the body (`Ledger::wait_for_copies`). The record exists by then, so a member that is replaced later copies the body before it works.
After 5 s the coordinator closes the connection, since neither an id nor a refusal would be true.

**Designs that were not built.** A second look *before* the id only moves the gap. A guard that deposes the leader as it starts closes the gap, but costs an election at each restart.
A counter that guards raise and each save checks costs no round trip, but one damaged value would then stop every save.

**Test.** `a_save_that_overlaps_a_replacement_waits_for_its_second_copy`, and on real processes `no_id_is_told_while_one_member_has_the_body_and_a_stopped_member_shows_at_once`.

**Cost.** None for a new batch while the archive works, and one more read for a repeat. Otherwise one read and one round trip to the members, which delay the id and not the proof. That has not been timed.
