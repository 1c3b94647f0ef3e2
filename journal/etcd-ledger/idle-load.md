# The coordinators' idle load is left as it is

**The problem.** In a quarter-size run of the sixteen rollups on separate hosts, at about half a batch a second, each etcd member used 2 to 3 CPU-minutes
in 8 minutes. The third leader used 100 CPU-s, and its saves grew slower. The fear was work that grows with the queues, the history or the slices.

**The answer.** The slow leader had a slow host. Most of etcd's load is a floor that an empty cluster has too. One poll did grow with the queues.
All figures are of commit 3f56a6ba. Those of one host come from 32 cores at a load of 40 to 130, so trust the counts more than the times.

## The third leader's host was short of CPU

| Leader | First | Second | Third |
|---|---|---|---|
| Its host's work, CPU-s | 341 | 312 | 523 |
| Stolen by the hypervisor, CPU-s | 60 | 104 | **843** |
| Median save of a small batch, ms | 46 | 47 | 164 |
| Median combining, ms | 44 | 38 | 134 |

Combining is arithmetic, and it slowed about as much as saving did. Before blaming a coordinator, read the eighth number of `cpu` in `/proc/stat`.

## Who asks etcd

Requests a second, from the three members' `/metrics`. The second column is `sixteen-rollups.toml` with no faults at `--scale 0.002`, over 14 s.

| | An idle cluster with one queue | Sixteen busy queues |
|---|---|---|
| Transactions, which go through the log | 88 | 149 |
| Ranges: two confirm each read, and scrubs | 102 | 286 |
| Statuses, 90 of them for the [delay](../slow-leader.md) | 115 | 115 |
| Syncs of each member's log | 82 | 118 |
| A member's share of one core | 8 to 16% | 17 to 22% |

The floor's callers are reckoned from their periods in the code, and add up to the 88 that were counted:

| Caller | Transactions a second | What a longer period would cost |
|---|---|---|
| Standbys read the seat, and the leader beats | 20 + 6.7 | a later takeover |
| Guards compare their members' revisions | 18 | a damaged member answers for longer |
| Coordinators read the progress | 12 | a rollback is noticed later |
| Coordinators read queues and revocations, and check in | 12 | a revocation reaches standbys later |
| Guards and coordinators probe the members | 7.5 + 4.5 | an outage is noticed later |
| Guards look for bodies that they lack | 6 | a body lacks a copy for longer |
| The leader compares the archive | 2 | a failed archive is noticed later |

Three things come on top of the floor:

- **An open upload that a standby forwards read the seat ten times a second.** As many open uploads as one queue admits added 37 transactions a second
  through a standby, and 2 at the leader. One for each of sixteen queues would double etcd's load. That poll is now gone: such uploads share the standby's own poll of the seat. The count was not repeated afterwards.
- A standby at which any client waits reads the progress 20 times a second in place of 4. One read serves all queues.
- A scrub reads all history, about 0.6 MB/s from each member after five minutes. Its rests hold it to a twentieth of the time.

## The leader at full size

`tutti-hollow --workers 128`, whose [workers sleep](../hollow-workers.md). Its curve is BN254, its ledger is embedded, and its circuit is trivial, so real batches cost more.

| Batches at once | The leader's CPU-s |
|---|---|
| One of 2,722 slices and 36 MB | 1.13 to 1.30 in three trials |
| Four of 1,300 slices and 3 MB | 1.58 to 1.82 in five trials |

A slot has 96 core-seconds on the leader's host. In the second row the scheduler's thread took 25% of the samples and the links' thread 26%, so each is busy
for about half a second of a slot's twelve. No function had 4%.

## What was tried, and lost

**Fewer threads for etcd.** An idle member goes to sleep 3,000 to 5,000 times a second, which is dear in a virtual machine. Three idle clusters ran side by side:

| `GOMAXPROCS` | 8 | 2 | 1 |
|---|---|---|---|
| A member's share of a core, at a load of 55 | 11.2% | 9.6% | 8.9% |
| The same, three times at a load near 125 | 8.1 to 8.8% | 7.9 to 8.5% | 7.2 to 7.6% |
| Sleeps a second, at a load of 55 | 4,000 | 3,100 | 2,400 |

That gains a fortieth of a core at best, and heartbeats would share a thread with compactions and scrubs. It was not tried on the separate hosts.

**Wrong guesses.** The status, the metrics and timelines are made only when asked for. None of the floor's polls reads each queue in turn, except that a guard reads each queue that has a batch waiting.
