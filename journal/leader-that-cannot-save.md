# A leader that cannot save says so in its heartbeat

**Every coordinator probes the paths that a save takes. A leader with an *obstacle* marks its heartbeat, and a standby with none takes over.** Meanwhile that leader
answers 503 to `/readyz`, and the status has `admitting: false` and the reason.

## The problem

A heartbeat needs one member's etcd. A save also needs a second member for each read, most of the guards for the body, and the lock on the term's head.
So a leader could [keep its seat for ever and save nothing](bugs/leader-that-could-not-save-kept-its-seat.md).

## The options

| Option | Verdict |
|---|---|
| The leader resigns, or stops beating, after failed saves | If the fault is the members', as with two paused guards, the seat goes round for as long as the fault lasts. A leader that stays can still publish proofs and give the status. Not built. |
| The leader resigns only if a standby's record says that the standby can save | A leader that reaches one member cannot read that record. Not built. |
| The leader reports a huge [delay](slow-leader.md) | A standby replaces a slow leader only once a minute, and the rule about workers could give the seat straight back. Not built. |
| **The heartbeat has a mark, and the standbys decide** | Chosen. The heartbeat is the one thing that such a leader can still write. Leadership moves only towards a coordinator that can save, so it cannot go round. |

A probe fails after the same 5 s as a real call, so a slow ledger that still saves deposes nobody. The probes run while the cluster is idle too.
A guard may answer questions and yet take no chunk, so after a chunk has failed, the probe of that guard is a chunk as large.

A head that is locked for 15 s with no change made is an obstacle too, and so is a term that takes that long to begin. That time doubles with each stall at one revision, since a
large catch-up may be as slow on every coordinator.

Safety does not rest on any of this. The new leader bids in the usual way, and each of the old leader's writes checks the seat.
