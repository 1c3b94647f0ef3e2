# Workers that leave

**The problem.** A spot machine goes each minute, and its successor has a new name. The leader took each for a broken machine that would return. It counted the dead
as holders of keys for two minutes, and showed them in red. And a worker that got SIGTERM kept its tasks of an open upload, so it stayed until the seal, or for 80 s.

## Forgetting

A worker that joined with a token is forgotten once it has gone (`crates/scheduler/src/workers/departures.rs`).

| Question | Chosen | Rejected, without being built |
|---|---|---|
| When are its keys copied? | from its notice on, or 3 s after it was last heard from | As its link ends: a worker dials again within 0.6 s, and each broken link would move all its keys. |
| When is its index reused? | once no batch in hand credits or blames it | At once, by purging it from each batch: that loses its doubts and its votes on a crash, and a liar could leave before its conviction. |
| Where does a quarantine go? | to a list of the last 256 offenders, by name | Keeping the index: every tick looks at every index, and liars could grow the list without bound. |

A named worker's index was already reused after two minutes, with the doubts of a batch that had lasted so long. The same rule now covers that.
Whoever has a token can take a new name, so the list stops a faulty machine, and not an attacker.

`ten_thousand_names_leave_the_leader_no_larger` compares the scheduler's whole debug text, so that it covers any table that is added later. Nothing else needed a change.
A coordinator's table of linked workers drops a name with its last link, only 64 timelines are kept, and neither a metric nor the ledger names a worker that was not revoked.

## The notice

A draining worker finishes its part in sealed batches, which costs nothing. Its tasks of a batch that is open or blocked move at once.

| Change, by itself | Before | After |
|---|---|---|
| `--drain-timeout` | up to 80 s | 9 s, and one to exit in |
| Handing open batches over: the longest stay of 24, simulated on 16 machines with busy neighbours | 9.0 s | 3.8 s |
| The same: added to the wait, on average | 4.2% | 5.7% |
| Both, on real processes, 32 s into an upload of 50 s: the slowest of three workers, in one run | 20.0 s | 0.02 s |

So the hand-over buys a clean exit, and no shorter wait. A notice just before a seal costs about as much as a kill, where staying would have cost nothing. The leader cannot
know when a seal will come. Letting both workers hold the slice until the seal might gain that back, and was not tried.

## What a departure adds to a wait

The floor is the lost cores: up to 0.8% with 128 machines, and 6.7% with 16. The targets are 3% with notice and 15% without, on 128.
`tutti-simulator leaving` gives each machine eight cores and ten slices. The machine goes between 2 s before the seal and the proof, and a calm wait is 3.4 to 3.6 s.
Each cell is the mean and the worst, of 12 seeds on 128 machines and of 24 on 16.

| Machines | Upload | Notice | Killed | Silent |
|---|---|---|---|---|
| 128 | whole | 0.2%, 1.8% | 1.1%, 3.0% | 1.1%, 4.5% |
| 128 | while it fills | 0.0%, **9.1%** | 0.5%, 3.0% | 1.9%, 5.0% |
| 16 | whole | 0.2%, 1.7% | 3.9%, 7.3% | 5.1%, 9.5% |
| 16 | while it fills | 3.0%, 15.2% | 8.4%, 15.4% | 12.1%, 25.4% |

With 32 seeds, the bold cell has a mean of 0.1%, and two seeds over 3%. Any fault changes every later step, and the best seed was 3.9% *faster*, so one seed says little.
The first study had busy neighbours, which made a kill look 2% faster than calm. A lost machine's ten slices go to about ten others, so the failure detector and the balancing needed no change.

Eight real workers of one thread proved 64 random slices of 2^14 rows, sent whole, twelve times for each signal in turn. The host had 32 cores and a load of 60 to 130, so the range is mostly noise.

| | Calm | SIGTERM | SIGKILL | SIGSTOP |
|---|---|---|---|---|
| Median wait, s | 2.48 | 2.34 | 2.57 | 2.58 |
| Range, s | 1.95 to 2.77 | 1.74 to 2.82 | 1.94 to 3.11 | 2.03 to 3.12 |

## Churn in the simulator

`chaos --churn` replaces machines under each of the other draws, two in five with no notice. Of the first 4,000 seeds, 602 and 3011 failed, both since
[reports of keys passed the byte budget](bugs/key-reports-pass-the-byte-budget.md) on workers that fetched hundreds. Seed 36 was the simulator's own fault: a kill during a notice
started the successor while the referee still took the machine to be away.
