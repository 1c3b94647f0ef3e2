# One large slice to a machine

## The problem
`setup` no longer picks this shape, but it must keep working. On 64 machines, [a new cluster's first batch took 16.1 s](quiet-fleets.md),
where a6db99d took 11 to 13. We first called the whole shape a regression. The timelines say something narrower:

- Batches whose fault did little harm took 10.9 and 11.0 s.
- A slice that is lost in round 3 is built again on one core, which adds about 4 s under any scheduler.
- The two slowest batches were each a leader's first. They had 34 and 44 moves, where others had 1 to 13.

A new leader has only the prover's table of costs. Going by the timelines, `quotient_high` takes about 1.5 times what the table
says in this shape, which has no room for caches. Workers run it while they wait for round 2, so half of them looked overdue when that round
opened. The others took their tasks *and those of all later rounds*, and so had two quotients to compute in round 3.
Below, the *giver* is the worker that tasks are taken from, and the *taker* the one that gets them.

## The options
The simulator shows this once `quotient_high` takes 2.2 times its listed cost. Mean waits of 96 seeds, in seconds:

| | 55 large slices on 64, first batch | The same, third batch | 227 small slices on 32 |
|---|---|---|---|
| As it was | 16.2 | 14.1 | 17.3 |
| Learn a task's cost quickly from its first reports | 16.1 to 16.5 | 14.3 | 17.3 |
| A worker that has early tasks of its own to run takes nothing | 15.7 | 14.1 | 17.5 |
| A worker takes nothing that would make it end after the giver | 16.0 | 14.1 | 17.2 |
| **Later rounds' tasks may stay with the giver** | **14.9** | 14.3 | 17.4 |

Learning faster was our first guess, and did nothing: the moves are made before the first report of that task comes.

In the last row, each move either took the later tasks along or left them, whichever was forecast to end sooner. That also split slices between a crawling worker and an idle spare, and
the simulator's test of stragglers failed. So the rule that we kept is narrower: the later tasks stay only if the taker has work
of its own in those rounds, and would end them after the giver would have.

On 64 real machines, a new cluster's first three batches then took 19.9, 17.2 and 20.9 s, and a6db99d's took 26.0, 22.4 and 18.9.
That is one turn each, on crowded hosts: [headline.md](headline.md).

The trials were a few lines each, behind switches, and were not committed.
