# After one long pause, an endless witness could keep a worker for an hour

**How it showed.** In the simulator, with [checks that crash](old-orders-held-a-workers-memory.md), at mayhem's seed 161. The only worker hung for 96 s in its first task. A batch whose
witness never ends then had it for 330 s, and next for an hour, while every other batch waited.

**Cause.** A witness's limit is in processor time, but came from the fleet's pace, which is by the clock. The first task sets that pace, however long it takes.

**Fix.** For this limit, the pace counts as at most four times what the worker measured at its start, or 1 s if that is more. A witness that needs longer is given longer, as before.

Seeds 1517 and 2206 got to the hour another way. The limit grew sixteenfold with each try that was given out, even if the last had only been cut short, as by a quarantine.
It now grows past the first step only for a try that has crashed.

**Test.** `one_long_task_does_not_give_an_endless_witness_an_hour` and the one after it, in `simulator/tests/chaos.rs`.

**Cost.** None that we have seen.

The seed 2384 of streams showed [a third way](endless-witnesses-took-turns.md).

**Found by** the simulator.
