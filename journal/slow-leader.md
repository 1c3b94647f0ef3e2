# A slow leader gives way

*Begun on 2027-01-08, and last changed on 2027-01-10.*

**Each coordinator times the answers to its heartbeats. A leader is replaced if most coordinators find that it answers far later than they answer each other.**
The smaller the gap, the longer it must last. [The takeover's page](takeover.md) has what a slow zone now adds to a wait.

## The problem

A zone that is slow keeps its heartbeats going, so neither etcd nor a standby replaced its leaders. Every save and every round then crossed the slow path several times.
With 200 ms for a round trip, a batch that takes 0.3 s took 8 to 14 s.

On 128 machines, the leader of a slow zone kept its lead for 3 s, and a fleet with no time to spare never won those seconds back.

## The design

| Span | A round trip's figure | Least gap | Catches | A new leader after, on real processes |
|---|---|---|---|---|
| 0.35 s | the quickest, of at least two | 100 ms | a zone with round trips of 200 ms | 0.44 s; 0.47 at worst (6 trials) |
| 2 s | the mean of the best 16 of 20, and the archive's time | 40 ms | a machine that keeps stalling, or a slow mount | not timed |
| 30 s | the best mean of three blocks of 100 | 4 ms | 5% of packets lost each way | 31.8, 32.7 and 34.3 s |
| | | | a processor for 4 ms in each 20 | 28.8, 28.9 and 29.1 s |

Those are from `bench/takeover.py faults --only slow` and `handover`, on 32 cores with two to four busy threads each. In every span the leader must also take four times as long as most mirrors.

- **The standbys judge, and not the leader.** The earlier design had each coordinator time itself, and say so in its heartbeat. That word crosses the slow path too, and by count it would come a round trip later.
- **Like is compared with like.** One coordinator compares its own links, within one span. So when every node loses packets, nobody lags, which is where [an earlier attempt](bugs/lossy-leader-kept-the-lead.md) failed.
  A coordinator that is slow itself finds all links slow, and accuses nobody.
- **The heartbeats are the probes.** The separate task that asked every mirror five times a second is gone.
- **The least gap may be used once an hour,** and the others once a minute. If leading is what makes a coordinator answer 4 ms late, the lead thus moves three times an hour at most, and a zone's fault is still met at once.

| Step | From the fault to the bid, in ms: median and worst |
|---|---|
| A span of 0.5 s, of answered heartbeats only | 573; 590 (8 trials) |
| A span of 0.35 s. A heartbeat that is still unanswered counts, and a coordinator tells the others at once whom it finds lagging | 382; 431 (6 trials) |

I had expected 500 ms in the first row. A confirmation puts all links' heartbeats in step, so the span ended just after one had left, and the verdict waited a whole period for the next.
The three changes of the second row were not timed apart.

**An uneven archive.** With calls of 0 to 60 ms for everybody, the simulator changed its leader in one calm run of three. Each side was judged by the quicker of its last two probes, and a standby's was often near zero.
A standby now holds the leader's quicker probe against its own slower one.

## A leader that fills its own link

Its heartbeats queue behind its bodies, and each successor is as slow once it leads. So the lead went round. **Now a heartbeat gives its sender's *backlog*:** the time that its bodies and inputs may still take, at half the best rate
that its link has shown in this term (`ledger/src/outflow.rs`). The others take that off its round trips, and [allow more silence](#a-leader-that-stops-while-its-link-is-full). Small calls also have connections of their own: a heartbeat had to dial
whenever chunks had taken the pool's.

Each coordinator's way out had this rate and this FIFO, and two clients sent batches for 30 s, on a busy host.

| Link | Changes of leader, before | Now | Waits, before | Now | The link allows |
|---|---|---|---|---|---|
| 100 Mbit/s, 250 ms, 20 MiB | 4 or 5 | 0 | 12 to 17 s | 8.6 to 9.5 s | 6.7 s |
| The same with members, 50 ms | not run | 0 | | 15.3 s | 13.4 s, if their leader shares the link |
| 20 Mbit/s, 300 ms, 8 MiB | 5 in 12 s | 0 in three runs | 35 s | 10 to 40 s | 13.4 s |

The last row's waits stay long, since a client that has had no answer sends a second copy, which the leader saves too.
On a virtual clock, a leader whose link of 5 Gbit/s turns slow, narrow or both is accused within 0.7 s while it sends. The price is paid in a term that has saved no large body yet: its link counts as 16 Mbit/s, so a slow zone is left only when the bodies pause, or move more slowly than half of that.

| Option | Why not |
|---|---|
| Excuse any leader that is sending bodies | A slow zone's leader sends them all the time |
| Pace the bodies by the heartbeats' delay, as LEDBAT does | A leader in a narrow zone would pace itself too, and never seem slow |
| Tell the two directions' delays apart | A zone that is only narrow delays one direction, just as a full link does |
| Learn from a change of leader that gained nothing | It costs one needless change, and a zone that was slow for a moment would teach the wrong lesson |
| A deadline for each chunk, in place of one leaky bucket | Built first. At 20 Mbit/s the lead moved once in one run, probably since TCP starved one chunk while others passed it |

## A leader that stops while its link is full

At first a backlog excused up to 1 s of silence. A paused leader's last heartbeat still had the link's buffer to cross, and the 1.35 s began only then. A zone that turned narrow was left as late. Large inputs brought that excuse on any link.

The long gaps had a cause of our own: a heartbeat waits for the answer to the last, so one lost packet silenced its link for two round trips and 200 ms.
**Now the others probe a leader that has a backlog ten times a second, with calls that do not wait for each other. Its silence counts from the latest answer, or from 0.4 s after that call began, whichever is later.**
A stopped leader answers no later call, so a standby bids after 0.75 s, or 0.35 s after the buffer has drained. No message has changed.

    bench/takeover.py --program target/release/tutti-hollow --setup '--curve bn254 --circuit level-8 --slices 16' --link 100 250 busy

Two clients sent without pause, and the inputs were as large as the bodies. Each cell is the time from the fault to a new leader in ms, as the median and the worst of 6 to 10 trials, at a load of 100 to 300 on 32 cores.
*Narrow* gives the leader's machine round trips of 200 ms, 5% loss each way, and a way out of 20 Mbit/s. TCP was BBR unless a row says otherwise.

| Each way out, its FIFO, and a body | Fault | Before | Now |
|---|---|---|---|
| 100 Mbit/s, 250 ms, 8 MB | frozen | 1,431; 1,582 | 753; 798 |
| The same, with CUBIC | frozen | not run | 735; 758 |
| The same, with CUBIC | cut off | not run | 664; 722 |
| 20 Mbit/s, 300 ms, 4 MB | frozen | 1,505; 1,580 | 764; 835 |
| 1 Gbit/s, 60 ms, 40 MB | frozen | 881; 1,330 | 721; 759 |
| The same | narrow | 1,363; 1,435 | 767; 868 |
| No limit, 40 MB | narrow | 355; 392 | 523; 758 |

The last row's two runs were ten minutes apart, and calm batches took three times as long in the second. The worst of any trial was 986 ms, for a leader that was cut off at 100 Mbit/s with BBR.

**The lead does not go round.** With a folder and no fault, neither program changed its leader in about 40 minutes of full links, of 20 and 100 Mbit/s, with FIFOs of 20 to 1,000 ms, and with BBR and CUBIC.
With members, CUBIC, 100 Mbit/s and 50 ms, the lead moved four times in 13 minutes before, and once now. That was not traced. The backlog does not count what a member on the leader's machine sends.

| Option, in the tests' model of a link | A full link | A paused leader |
|---|---|---|
| An excuse of 1 s | keeps its leader | 1.35 s |
| An excuse of 0.5 s | loses it, once packets are dropped | over 0.9 s |
| No excuse | loses it | under 0.85 s |
| The 0.4 s from the call's start, with no probes | loses it | under 0.85 s |
| Probes, without the 0.4 s | loses it, when inputs fill the buffer at one stroke | under 0.85 s |
| **Both** | keeps it | under 0.85 s |

Heartbeats cannot be kept from queuing: they have their own connections already, and a FIFO in the network heeds no priority.

**That model was too kind** (`ledger/tests/ledger/link.rs`). It dropped no packet, filled its buffer only gradually, never carried inputs, and had no pause that lets queued messages arrive. It now has all four.
It still drops packets in a fixed pattern and never twice, dials for free, and leaves out the archive's writes and the members' traffic.

**What is left.** A slow leader that still answers is excused for its whole backlog. And a buffer of over 0.65 s delays the replacement of a paused leader beyond the second.

**The price is paid behind very deep buffers.** In the model, at 100 Mbit/s, a sound leader is now accused from a buffer of 0.8 s on, and with the excuse of 1 s it was from 1 s on. At 20 Mbit/s both accuse it at 0.6 s, the least that was tried beyond 0.4.
The likely cause is a buffer that refills at one stroke, which for that long looks like a pause. Real processes kept their leader for seven minutes behind a buffer of 1 s.

## The earlier design, on etcd

Each coordinator and each guard timed how long most of the ledger's members took to answer, ten times in two seconds.

### What was measured

| Signal | |
|---|---|
| The time of the leader's own writes | Rejected. With etcd's leader in the slow zone, every coordinator's writes are slow, and the one beside that member looks the quickest. |
| Round trips to the workers | Rejected. Standbys would need traffic at a fixed rate, which the byte budget forbids. |
| **The time until most members have answered from memory** | Chosen. Only a node in the slow zone must cross the slow path to hear from most. |

Only the last was built. The probe has a thread and connections of its own, so a leader that is merely busy does not seem slow. A sample counts from when it was due, so a paused process does seem slow.
A guard also times its own etcd, and a sync of its disk. A slow disk has not been tried.

### Results

Three network namespaces on one host each had a coordinator, a member and a worker. The bad zone had both leaders, and was bad for 25 s. A batch of 16 KB came each second, through a sound zone.
`ea3bf4f1` and the new code ran side by side three times, at a load of 130 to 255 on 32 cores. Waits are the range of the runs' medians in seconds, with the worst wait in brackets.

| The path to the zone | | First 10 s | Next 15 s | etcd's leader changed after | The coordinator after |
|---|---|---|---|---|---|
| 200 ms a round trip | before | 13.9 to 14.4 (18.0) | 8.3 to 8.4 (15.1) | never | never |
| | now | 1.2 to 2.8 (7.2) | 0.28 to 0.34 (0.5) | 4.5 to 4.7 s | 4.9 to 6.2 s |
| 1 Mbit/s | before | 15.9 to 17.0 (20.0) | 9.0 to 9.2 (15.2) | never | never |
| | now | 0.7 to 2.1 (6.6) | 0.33 to 0.38 (0.7) | 4.0 to 5.0 s | 4.7 to 5.5 s |

What each handover gains by itself was not measured. We had expected 2 s to give way. Noticing takes 3 s, since each sample takes longer on a slow path. The bid must then pass through etcd's slow leader.

### A path that is slow, lossy and narrow at once

On 32 separate machines, the leaders' zone got 200 ms a round trip, 5% loss and 20 Mbit/s. A new leader took 20 s. The first handover of etcd's lead failed, and the next came 11 s later.

| Cause | Change |
|---|---|
| The guard asked for an heir across the slow path, which took up to 6 s | The guard finds an heir every second, beforehand |
| etcd hands over only to a member that catches up within 500 ms | After a failed handover the guard pauses its etcd for 2 s, so the others elect a leader. A restart would make the member copy the ledger again. |
| Slow reads looked like an outage, after which a new leader waits 2 s for rollback checks | A standby's polls of the seat count as answers too |
| Each forwarded upload read the seat ten times a second, through etcd's log | Those uploads share the standby's poll |
| Uploads got 503 after waiting 3 s for a turn to read the ledger | An upload that has its room waits for its turn |
| A sealed upload got no second copy while it moved, however slowly | The client sends one when its coordinator lags behind another |

In a second run on separate machines, a new leader came after 3.6 s, and nothing was refused.

On one host, the same fault was scaled down: three open uploads of 260 KB, and 2 Mbit/s for large packets. Each figure is one run's time to a new leader, in seconds.

| | At a load of 86 to 124 | At a load of 430 to 465 |
|---|---|---|
| Before (`3f56a6ba`) | 5.4, 5.5, 10.0 | 9.5 |
| With the heir found beforehand, probes cut off at 500 ms, and the client's change | 2.3, 5.3 | |
| With all the changes | | 4.6, 9.1, 14.7 |

The 5.3 s appear to include the wait for rollback checks. The run of 9.1 s had stalled before its fault began. In the run of 14.7 s the slow member still led after its first pause, and the second pause came 10 s later.
Perhaps heartbeats that were queued on the path covered the first pause. What each change gains by itself was not measured.

### What did not make a leader give way

[An attempt to count both](bugs/lossy-leader-kept-the-lead.md) failed.

- **5% of packets lost.** The probe takes whichever members answer first, so it seldom waits for a lost packet.
  In two pairs of runs, the median wait was 0.44 to 0.87 s, and 0.34 to 0.51 s at `ea3bf4f1`. The likely cause of that rise is that [a second member checks each read](bugs/a-member-that-skipped-a-write-was-believed.md).
- **A processor that runs a fifth of the time, in slices of 4 ms.** That adds less than the least gain of 40 ms, though it took a save from 0.17 to 0.59 s on a busy host.
  A probe that computes would see that, but would also take a busy leader for a slow one.

## A coordinator that was paused blamed the archive

A test failed once on a crowded machine: a standby woke from a pause of 5 s, read the upload that had waited, and answered 503, since the archive had "not answered for 5 s". The standby had not asked it.
The archive's silence now counts only the time for which the process has run, as a leader's silence already did. `a_coordinator_that_has_itself_stood_still_accuses_no_archive` forces that race.

In 41 long pauses of real processes, all 66 waiting reads were then answered while the archive was up. The price shows when the archive really hangs too: 21 reads that had waited got no answer within 10 s, while new requests got 503 after about 2 s.
