# Replacing a leader

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**A standby takes over when the leader's heartbeat in the ledger has stood still for 1.2 s and five reads. It does so sooner if
the leader's process is plainly dead, and also if the leader has lost its workers.** Safety does not depend on any of this, since
every write checks who leads, so a wrong takeover costs only time. The price is that a paused leader, or one whose machine is
gone, costs the full 1.2 s.

The *seat* is the ledger's record of who leads, a *beat* is one write of the heartbeat, and the *epoch* rises with each change of leader.

Below, a *term* is one coordinator's time as leader, and a batch's *seal* is the end of its upload.

## The problem

A failover may add 3 s to a proof, and the dead coordinator's machine may have held etcd's leader too. Yet a host crowded
with 1,000 workers must not keep changing leaders. Safety is not at stake: every write compares the epoch.

## Options

1. **An etcd lease.** Its unit is the second, a new etcd leader renews them all, and in an experiment we saw a woken one revoke a live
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
  growing intervals, and my reading is that the standby got five looks in between two of the leader's tries. They were
  then spaced evenly, and it did not happen in 20 runs. They [back off again](../bugs/copies-swamped-a-slow-ledger.md), now that a call looks out for elections.

## A leader whose process has died

*2027-01-05.* Once batches are proven while they fill, 1.2 s would be a fifth of the wait from the seal on a large fleet. When a
process dies on a machine that lives, the kernel closes its connections at once, so there is no need to wait.

1. **A shorter timeout.** It would help with every fault, but etcd's elections alone take 0.7 s and more in the table above, and
   a crowded host already causes takeovers at 1.2 s. Not built.
2. **A standby keeps a connection to the leader, and takes over when it closes.** A reset by a firewall or a proxy would then
   depose a live leader. Not built.
3. **Two signs together.** Most of the standby's workers say that they have lost their leader, and the leader's port refuses
   the standby's connection. Workers already sent that report, so it costs them no bytes.

The third (`takeover.rs`). A paused leader, or a machine that is gone, gives neither sign, and still takes 1.2 s to replace.

Three coordinators and 4 slices of 2^8 rows, on one 32-core host with a load average of 190 to 260 from other work. The leader
gets SIGKILL, and a client at once sends a batch to a standby. Old and new took turns, and every proof was verified.
Median (worst) of 10, in ms from the kill:

| | A standby leads | The batch is saved | It is proven |
|---|---|---|---|
| The heartbeat alone | 1,154 (1,346) | 1,318 (1,460) | 1,530 (1,782) |
| With the two signs | 244 (320) | 380 (479) | 664 (757) |

On three fleets of 32 machines, over 80 minutes, 20 leaders were killed and there were 20 takeovers, so none was false. The leader's ledger member
was killed with it, and a standby led after 0.2 to 1.1 s.

Most of what is left is polling: one look at the seat starts the dial and the next one bids, and an upload looks for the new leader
every 100 ms too.

**The first version had a flaw**, which was found by reading it. Workers also have no leader while a term begins. Two coordinators with a
firewall between them that refuses connections would each have taken the other for dead before its term had begun, perhaps
for ever. The workers' report now counts only if they have had a leader in that epoch. The price is that a leader which
dies before its workers have joined it is replaced by the timeout.

## A paused leader's status

A leader had the ledger confirm its term, and then read the status. If it was paused between the two, it showed its successor's
progress under its own name and epoch. The fault harness caught that once. Since `ffcced2` the leader has the ledger confirm its term
again after it has read its answer, and passes the request on if it no longer leads. The price is one more read of the ledger for each such request.

## How workers know who leads

Workers dial every coordinator and keep all links open, so a change of leader needs no handshake: the new leader sends
its epoch and the worker answers with what it holds. A worker follows the highest epoch *among its open links*. Keeping
the highest ever seen would be the textbook choice, but then replacing a ledger (whose epochs start again) would need
every worker restarted. Nothing is lost: a worker that obeys a deposed leader only wastes time, since the ledger fences
publishing and replies are the same whoever asks.

## A leader that has lost its workers

The fault harness cut a leader off from every worker but not from the ledger. It stayed the leader, and two saved batches had
no proof for the 120 s that the cut lasted. I had assumed that a leader is cut off from everything or from nothing.

| Option | Trouble |
|---|---|
| A leader that is short of workers resigns | If the workers really are down, the seat goes round for ever. |
| It resigns if a standby has more links | A paused worker is still linked, so the same again. And the cut may be between the coordinators too. |
| Beats from the leader, which cost workers no bytes | Quick, but 1,000 writes a second is more CPU than all the leader's other work. |
| **Workers tell the standbys when they have no leader** | Waits for the link to time out: about 10 s. |

With the last, a standby takes the seat once the leader has had too few workers for 2 s while the standby has enough. It
costs a worker 25 bytes to each coordinator when it loses or finds a leader, and nothing otherwise.

"Too few" was `--workers-needed`, whose default later fell from three quarters of the workers to one. A leader that was cut
off from three workers of eight then stayed the leader, though it may refuse batches for want of them. So three quarters is now
a threshold of its own.

A later review found that this could make the coordinators take turns to lead for ever. A standby counted only the workers that it could see
itself. With eight workers, and each coordinator cut off from a different two, every standby saw six workers of which four had a
leader, and took over: a new epoch every 2 s or so, though each leader had all that it needed. Now the leader's heartbeat carries its
own count of linked workers, and a threshold counts only if the leader's count is under it too. So each such change of leader is to a
coordinator with more workers, and there can be only two in a row.

That argument counted links, and took each for a worker. With four workers, twelve idle links from one worker's certificate to
whichever coordinator stood by forced 15 elections in 35 s. Closing a worker's older link would have stopped that too, but two
machines that were given one name would then throw each other out of the standbys as well. So coordinators count names. One worker
could still tip the count at a threshold, by linking only to the standbys, so a leader that has the workers it needs is now replaced only to
gain two or more. A certificate from 0.1 that all workers share names nobody, and its holder can still pose as many.
