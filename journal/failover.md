# Replacing a leader in about a second

## The problem
A failover may add 3 s to a proof, and the dead coordinator's machine may have held etcd's leader too. Yet a host crowded
with 1,000 workers must not keep changing leaders. Safety is not at stake: every write compares the epoch.

## Options
1. **An etcd lease.** Its unit is the second, a new etcd leader renews them all, and a study saw a woken one revoke a live
   lease. The embedded engine and the simulator would need leases too. Not built.
2. **A heartbeat key and a timeout.** An election in etcd, or a stalled host, silences a live leader for about as long as
   the timeout. Not built.
3. **A heartbeat key, a timeout and a count.** The leader writes every 150 ms, and a standby looks every 100 ms. It takes
   over after 1.2 s *and* five looks at the same beat. Its looks go through the same log as the beats, so whatever stalls
   the leader's writes also stops the count.

The third. A leader that resigns, or restarts under its own name, is not waited for at all.

## Figures
`measure::failover`: from the fault to the next saved batch, median (worst) of 10, in ms. One 32-core host, with a load
average of 80 or more from other work.

| Fault in etcd | The coordinator dies too | It lives |
|---|---|---|
| None | 1,158 (1,224) | 12 (17) |
| A follower killed | 1,180 (1,224) | 15 (34) |
| The leader killed | 1,145 (1,251) | 851 (2,397) |
| The leader paused | 1,184 (1,327) | 725 (828) |

No live leader was replaced. In a worse run of the same code, during which the load average passed 700, the worst was
2,409, and the median with just a follower killed was 581. In a whole cluster of 4 slices, killing or pausing the leader
added 0.9 to 1.3 s to a proof (6 runs).

`measure::crowding`: etcd, the guards and two coordinators on 2 cores for a minute, with busy threads that wake together.

| Busy threads a core | Takeovers | Elections in etcd |
|---|---|---|
| 32, like 1,000 workers on 32 cores | 0 | 0 |
| 125 | 0 | 0 |
| 500 | 3 | 2 |

## What failed
- **The two waits added up.** With etcd's leader paused, a takeover took 1,621 (2,564). The standby often saw the dead
  leader's last beat only after etcd's election, and started its 1.2 s then. It now counts from its look before that.
- **Backing off cost a live leader its seat**, in 1 run of 10 with etcd's leader paused. Copies of a call were sent at
  growing intervals, and my reading is that the standby got five looks in between two of the leader's tries. They are
  now evenly spaced, and it has not happened in 20 runs since.

## A paused leader's status
A leader had the ledger confirm its term, and then read the status. If it was paused between the two, it showed its successor's
progress under its own name and epoch. The fault harness caught that once. Since `ffcced2` the leader has the ledger confirm its term
again after it has read its answer, and passes the request on if it no longer leads. The price is one more read of the ledger for each such request.
