# How many workers a poisoned batch may kill

A batch is *poisoned* if the circuit's code crashes or hangs on one slice's input. Such a batch must fail after a few deaths.
[checks.md](checks.md) says how the leader confirms it.

## The problem
In a long run of the fault harness, one poisoned batch killed eight workers: every holder of that slice's key. It had been
waiting behind another batch.

The leader used to predict which task each worker was running. It kept an input from a second worker while the first was
building its witness on time, and ordered a check when two had died or were overdue.

**Our first guess was only half of it.** While a batch waits, nobody is building its witness, so balancing could share the
slice among all its holders. We let the simulator's crashed workers keep their connections open for a while, as real ones do
while a core is dumped. In 240 runs that still gave at most four deaths.

The other half is that a crash at the start of a witness comes microseconds after the report of the task before, and that
report dies with the process. The leader then blames the wrong task, and hands the input on. With that in the simulator too,
57 of the 240 runs had more than four deaths, and the worst had eleven.

Reading the code again showed a third gap. A worker that had been silent for 3 s before its connection closed was not counted as
a death at all, and dumping a few GiB can take that long.

## The options

| | |
|---|---|
| A worker says that it will begin a witness, and waits until that is sent | One more report for each slice, within a byte budget that is tight, and a compute thread that waits for the network |
| The leader checks every slice before it hands it out | A witness for each of 3,637 slices, on one machine |
| Each witness is built in a child process on the worker | Every slice pays, to protect against a bug in the circuit |
| **Count the workers that were sent the input** | Rests on what the leader did, and not on what it guesses |

We chose the last. Until some worker has reported on a slice, its tasks move only all together, and to at most three workers.
Sending the input to the third starts the check. The two rules that rested on predictions are deleted.

**The first version stalled for 30 s.** A batch fails only if the check fails *and* two workers died, since the check may merely be
too slow. But two of the three may have handed the slice on without beginning it. So a failed check with one death allows a fourth.

The bound is four deaths for each leader and each poisoned slice. If the check itself is held up, one more worker is tried
every 30 s. A faulty worker that claims to have built the witness lifts the bound, and leaves only the rule of two deaths.

**It costs some checks of valid slices.** A slice that is moved twice before anybody begins it is checked too. On one overloaded
host, with a queue that was never empty, that made 298 checks in 171 batches of 16 slices on 24 workers, and 18 in 67 batches
of 64 slices on 16.

On real processes, 20 poisoned batches that waited behind others killed two workers 18 times, and three twice.
