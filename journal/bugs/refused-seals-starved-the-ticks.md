# Refused seals starved the scheduler's ticks

**Symptom.** In a trial of `harness/disks.py`, a new leader with a full backlog proved nothing for two minutes, though both workers were alive.

**Cause.** Each seal led to a plan, and each plan put the next tick off by a whole gap. Once [the scheduler decided the seals](../seal.md), refused seals reached it too.
Clients that tried again faster than that gap left no tick, and only a tick ends a new leader's wait for its workers. So the backlog stayed full, and the refusals went on.

**Fix.** A refused seal leads to no plan, and no run of plans puts a tick off by more than the longest gap (`a_flood_of_seals_does_not_put_the_next_tick_off_for_ever`).
