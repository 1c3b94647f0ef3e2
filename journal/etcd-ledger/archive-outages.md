# An outage of the archive stops the rollup

*2027-01-09.*

**No client is told of a change that the archive lacks. While the archive is down, the cluster answers 503.** `--serve-without-archive` keeps the earlier behaviour, for an operator who prefers its risk.

## The problem

A replicated ledger used to serve on, and [the archive's design](archive.md) called the resulting loss unavoidable. An independent test showed the price: after an outage and a start from old disks,
one id had two receipts that both verified. The only record that the archive was behind lay on the disks that went back. A lone coordinator never had that fault, so it followed from a choice.

Five places also decided what a client may be told, each from facts of its own, and two of them disagreed.

## What to do during an outage

| Option | Why, or why not |
|---|---|
| Serve on, and warn | A warning gives no id back. A rollup can wait for a proof, but cannot undo two proofs for one id |
| Reserve ids in the archive ahead of time, and skip them after a loss | It stops the reuse, but acknowledged batches are still lost, and every replay would leave a gap in the ids |
| Keep a leader that refuses writes, and serves reads and a full status | Its reads may come from a ledger that has gone back, and only the archive can tell. It also needs a third state of a term, and a way to hand the seat over |
| **End the term, and let only a coordinator that can use the archive bid** | Chosen. A lone coordinator did that already. One coordinator's fault is then an ordinary change of leader. The status is a 503 that names the fault |

One exception keeps a term alive. If a body cannot be written while small writes succeed and batches wait, only that upload is refused. The archive may be nearly full, and the waiting batches' outcomes make room.

The rule is `Sight::clearance` in `crates/ledger/src/archive/answers.rs`, a pure function of one comparison. Reads, repeats, a leader's refusals and readiness all use it.

## With the flag: is this store current?

The flag accepts the loss of what the archive lacks. It must not deny what the archive has. So a coordinator that cannot ask the archive needs other evidence that the store has not gone back.

| Evidence | Why, or why not |
|---|---|
| The record that the archive is behind | It comes back with an old disk |
| This process has compared the two | That comes back with a snapshot of its memory |
| A timestamp in the record, alone | Coordinators restart in seconds, and so do machines from a snapshot that is seconds old |
| An id of each guard's process | Sound, but it needs a new call to the guards, which the release before lacks |
| **The process has run and read the store with no break; or else the record is under 20 s old, and has etcd's present term** | Chosen. Members that start from any disks must hold an election, which raises the term |

A machine that is resumed with no jump in either clock, and cannot reach the archive, sees just what it would see in an outage. No rule can tell those apart, so that case is part of the flag's risk.

## What it costs

- **The cluster is now only as available as its archive.** The checklist says that the archive must outlast a zone.
- A stall of the archive for 4 to 8 s costs a change of leader. The default waits twice as long as the flag does, since giving up now stops the cluster. Each step of a probe has its own limit, for the same reason.
- An upload that the store has and the archive lacks gets no answer, since neither 202 nor a refusal would be true.
- A `POST` makes two more probes of the archive, and a bid for the seat and each of the leader's reads make one more. None of that was timed.

On the tests' paused clock, work went on within 10 s of the archive's return in each of 36 outages. 600 new seeds of the simulator may lose the disks during an outage, which the earlier seeds have to avoid.
