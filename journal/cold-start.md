# A start checks the whole circuit, and that takes 0.12 s

*2027-01-10.*

**Every node still builds each set's circuit at every start, and compares its digest with the keys'. No cache on disk stands in for that check.
The check was slow only because of how the links were made.**

## The problem

On 72 machines, the largest rollup's waiting batch was proven 9 s after every coordinator's restart, and 10 s after every worker's. The aim is 5 s.
Opening its keys took about 3.5 s on each node. That is `rollup` with 49,152 payments, 12 sizes and 1,266 slices of 2^18 rows.

These are one core's milliseconds, by `payments/examples/measure_start.rs`, which prints the digest too. It has not changed.

| | Before | Now | Who pays |
|---|---|---|---|
| Making the circuit | 14 | 12 to 16 | each node, and each executor |
| Its first layout, which builds five templates | 119 | 106 to 120 | each node. An executor pays about half, in its first witness |
| **Its digest** | **2,770** | **122 to 133** | each node, and each check of a suspect batch |
| Decoding the 12 coordinator's keys, 40 MB | 220 | the same work, six at a time | a coordinator |
| Splitting the waiting batch | 140 to 270 | the same | a coordinator |
| A tree slice's witness | 51 | 18, and it can use several cores | 49 of the 62 slices that wait for a seal |

The digest covers about two million links of the whole circuit, and four million more of the collectors at the smaller sizes. Each link took an allocation, two searches
of a tree, an insertion into a hash set, and a call to BLAKE3 with 20 bytes. And `links_at` laid each collector out twice for each size, to see whether
the two differed, which the map can tell at once. Now a cycle is visited in place, ports are found in a hash table, and BLAKE3 gets 80 KB at a time.

With real processes on a host that had seven runnable threads for each core, new and old in turns:

| Seconds from the start | Now | Before | Now |
|---|---|---|---|
| A worker is ready to prove | 0.8 | 3.6 | 1.0 |
| One of three coordinators has the waiting batch split | 4.3 | 13.8 | 5.4 |

## Options

| | |
|---|---|
| **Make the links cheaply** | 23 times quicker, and nothing new to trust |
| Hash the slices on all cores | It would save 0.1 s more. But a user's circuit may build its templates under a lock, with rayon, and a thread that steals another slice's layout then waits for itself |
| Keep "this program has checked these keys" on disk | It would save the same 0.12 s, for a file that can be stale or damaged |
| Have each executor build the late slices' steps as it starts | The first witness would come about 60 ms sooner. But every idle set would pay that for each core, while a batch waits |
| Build the head's step only where the head is proven | It saves memory, but puts that time on a calm batch's first round, once for each executor |

Only the first was built.

## The order

A worker opens two sets at a time, in whichever order their manifests were read, so the largest came last. The leader's first set now has a head start.
A coordinator begins with the queues that have a waiting batch. A worker is not told which those are, so with hundreds of sets it may open such a queue's keys late.

A coordinator that had just started did not read ahead until the ledger next changed, which was at the election. It now reads during that wait. And a new leader's
waiting batches queued for their executors behind every client's upload, so one of 7 MB took 0.6 s to load. They now have turns of their own. Neither change has been timed on a fleet.

Workers that return one by one [no longer fetch each other's keys, or get each other's slices](bugs/restarted-workers-fetched-kept-keys.md). A worker stops warming its
other sets once a sealed batch wants its cores. It never made shifted copies then. Clients [notice a dead connection](bugs/client-sat-on-a-dead-connection.md) within a second, or three with one URL.

## What stands in the way of 5 s

Two runs on 24 Zen 4 workers, with 313 slices, show the rest. They had different hosts, and the second had other changes too, though not those two.

| Seconds from the start | The old program | The new |
|---|---|---|
| Of every worker, until the waiting batch's tasks are out | 1.2 | 0.5 |
| … until its proof | 9.3 | 8.7 |
| Of every coordinator, until a term begins | 1.5 | 0.8 |
| … until the proof | 5.6 | 6.3 |
| A calm proof, from its seal | 6.0 to 6.3 | 5.8 |

After the coordinators' return, the quotient's round took 3.0 s in the first run and 3.6 s in the second, and we have not found why. Each fault was tried once.
No restarted worker fetched a key. **The aim is missed,** chiefly because a calm proof takes longer than 5 s on those machines.

- **The members' cold start.** The first bid came 0.55 to 0.9 s after the last member's start. Workers had dialled again by 0.6 s, and a
  batch that had been read ahead had its tasks out 30 ms after the term began. So nothing is left to gain from reconnecting, or from the leader's wait for its workers.
- **A restarted worker has lost its runs.** It builds each witness and its cosets again, and the templates' cosets too. That batch's first three rounds took
  about 160 core-seconds more than the one before, which took about 640 after its seal. The wires' commitments are not made again if the leader has them.
- **Its first 0.75 s of work leaves a quarter of the cores idle,** and a sixth in the kernel, while it prepares templates and touches new pages. From then on they are 95% busy.

So, by estimate, a waiting batch takes 0.5 s and 1.25 calm proofs from the workers' start. That is 5 s only once a calm proof takes 3.6 s.

At a calm seal the leader's split takes 30 ms, and the head's witness 44 ms, which is now the longest. The head is one step, so it has no neighbours to share lanes with.
