# One late batch put off all of its queue's due times

**Symptom.** In the scenario of sixteen rollups, on an overloaded fleet, a small queue's punctual batches waited 57 to 67 s for their first round, with a cadence of 60 s. That began with a change of leader.

**Cause.** A queue could have its next due time a cadence after the last was *given*. A new leader gave one 42 s after the seal. The next batch thus had none for 42 s, ranked below all other work meanwhile,
and passed the same delay on. A slow save or a late seal did the same.

**Fix.** The reservation is a token bucket that counts from the seals: one due time in each cadence, of which one may come half a cadence early
(`one_late_batch_does_not_put_off_the_due_time_of_the_next`).
