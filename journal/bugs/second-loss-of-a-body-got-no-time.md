# A body that was lost for a second time did not get its ten minutes

**Who found it.** An independent test of the core.

**How it showed.** A waiting body was away for 9.5 minutes, and was put back during a restart. When it went away again, its batch failed within a minute.

**Cause.** [The note of a body's absence](lost-bodys-ten-minutes-began-again.md) was deleted only by a leader that was waiting for that body when it came back. The next leader simply read the body.

**Fix.** A leader deletes the note whenever it has loaded the batch. A cancelled batch keeps its note, which says why it fails.

**Cost.** One more read for each batch that a leader loads from the ledger, after the work on that batch has begun.

**Test.** `a_body_that_came_back_under_another_leader_gets_ten_minutes_at_its_next_loss` covers the ledger's part. The leader's call shows only after ten minutes of real time, so no test in the suite covers it.
