# Several rollups share one fleet, earliest deadline first

*2027-01-05.*

**Each rollup has a queue with its own keys, ids and deadline. Every proof uses the whole fleet, the earliest deadline goes first,
and each queue has a reservation of one urgent batch in each cadence.** So a small rollup gets a large fleet's wait, and a flood
delays only its own queue. The price is about 1,500 lines, and more CPU for a queue whose keys are too large to [stay warm](warm-sets.md) beside the first queue's.

Below, a *term* is one coordinator's time as leader; the *combiner* is the leader's part of the prover, which adds up the replies;
the *referee* is the simulator's checker; and the *cadence* is how often a batch is expected.

## The problem

512 machines prove a batch in a sixth of its cadence, and then idle. Yet a cluster once served one circuit at a time. With a
rollup that has two circuits, each turn from one to the other restarted every worker, a proof of 0.4 s waited 12 s, and a
third circuit was refused. [The page for users](../docs/operating/queues.md) says what there is now. This one says why.

## One owner for a batch

The code stood in the way as much as the design did. A waiting batch was in four tables: the scheduler's queue, the
leader's backlog, its list of batches deferred for other keys, and the ledger's head. The leader judged the chain, cancelled
batches and chose their keys. That made it a second scheduler, and one that the simulator did not run.

Now `scheduler/src/queue/` owns a batch from its upload to its publication. The leader keeps only what the actions need:
a batch's bytes, its combiner and its seed.

| How the queue hears of the ledger | For | Against |
|---|---|---|
| each request tells the scheduler what it has written | no new mechanism | Two uploads' answers can pass each other, so ids come out of order. A client that hangs up drops the news. Reading the ledger at a term's start is a second path. |
| the scheduler asks for each write, and is told when it is done | all in one place | Every HTTP request becomes a state in the scheduler. The ledger must check each rule anyway, since a deposed leader may still be writing. |
| **the ledger reports each write, in the order in which it made them** | A term's start is the same stream, played from what is stored. The scheduler is never ahead of the disk. | A request must wait for the stream before it answers, or the next request could see an older state. |

We chose the third. `tutti_ledger::Change` has four cases, and the simulator runs the real ledger logic to make them.

**Our first draft had the leader tell the ledger where each chain now ends.** That would have saved a bad bit in the
leader's memory for ever. The ledger now works the end out by itself, from records that have checksums.

## Which batch goes first

| | A queue's wait | A flood |
|---|---|---|
| equal shares of the workers | All proofs of a burst end late together, and all are in memory at once. | takes one share |
| workers set aside for each queue | that of a small cluster: 40 s on 128 machines, where 512 take 13 s | harms nobody |
| earliest deadline first | the least that any order gives | makes everyone late |
| **the same, with a reservation for each queue** | the same | makes only itself late |

A proof uses every machine, so the fleet is one processor, and Linux's `SCHED_DEADLINE` fits it. Preemption needed no new
message: workers already had a list of batches in order of urgency.

Three cases needed a rule of their own, and [the table](../docs/internals/scheduling.md#which-batch-goes-first) has them.

- A batch that cannot end, since a key has no holder or its check is under way, goes last.
- A background batch would never run beside a queue that floods. After one cadence it takes turns with the flood.
- A batch gets its due time only once it is saved. An upload that was withdrawn had used the reservation up.

## No worker idles while any batch has work

A worker used to wait behind its first batch's challenge, even with a second batch in hand. Now it goes on with the second.
That had a price, which we had not expected: a task is never interrupted, so the first batch lost up to one task's time at
each of its four challenges. A test of a burst caught it. We first loosened that test, which was wrong.

The cure is a batch system's *backfilling*. A gap is filled only while the most urgent batch's round is forecast to last
longer than its longest task. The leader says when that changes, with `Order::Expect`. In the simulator, with a burst of six
batches in one queue (the first, mean and last wait in seconds, over 20 seeds):

| Slices for each worker | Never filling | Always filling | Backfilling |
|---|---|---|---|
| one small one | 0.62, 1.88, 3.07 | 0.72, 1.87, 2.90 | 0.63, 1.81, 2.89 |
| one of 2^21 rows | 19.6, 60.5, 99.4 | 24.8, 61.8, 94.1 | 19.5, 55.4, 89.4 |
| seven, as `setup` picks | 11.0, 37.5, 64.1 | 11.1, 36.8, 62.5 | 10.9, 36.9, 62.7 |

## Keys belong to an SRS, and not to a circuit

A slice's key depends only on the ceremony and the shape. So workers name their caches by the hashes of the slices' keys,
the leader keeps one placement for each such SRS, and a worker's pace is learned for each. Costs are learned for each set
of keys, since witnesses differ. A change of keys then needs no code: [that page](changing-keys.md) says what was deleted.

[admission.md](admission.md#whether-a-queue-fits) says how the leader decides whether a queue fits, and
[ledger.md](etcd-ledger/ledger.md#several-queues) how queues are stored.

## What the move uncovered

- **A bit that flipped in the embedded ledger's cache reached the disk.** A test flips the verifying key wherever the leader's
  memory holds it. Once the key was in a queue's record, that included redb's cache, and the next write copied the whole
  page. The checksum found the damage, but the only good copy was gone. redb now runs with no cache.
- A queue whose record was damaged answered an upload with 404, as if it did not exist. It now says that it is damaged.

## In the simulator

The simulated leader only carries out actions. The referee judges chains, cancels, pruning, late proofs, charged bytes and
idle workers from what happened. `chaos --rollups` draws up to four queues whose keys and settings change under every fault.

`tests/queues.rs` has 64 workers with seven slices each. These are the ranges over three seeds, from before backfilling:

| | Target | Found |
|---|---|---|
| six staggered queues under faults, over a lone one | 1.3 | 0.99 to 1.06 |
| four together under faults | 60 s | 40 to 46 s |
| the time to drain four backlogs, over one | 1.05 | 1.00 to 1.01 |
| beside a flood | 1.3 | 0.99 to 1.16 |
| beside missing keys, a broken copy, or a witness that crashes or hangs | 1.3 | 1.00 to 1.08 |
| what a large batch adds to a small one | 2 s | 0.25 to 0.41 s |
| a change of keys | 1.2 | 0.99 to 1.04 |
| queues said to fit | none late | 4 or 5, and none late; with two more, some are |

A single queue's calm wait went from 11.30 s to 11.27 on 64 workers, and from 11.8 to 11.7 on 512. Each fault's median cost
is within 3% of what it was. The scheduler's own time on 512 workers seemed to have gone from 69 ms a proof to 79.
*2027-01-05.* Timed again in turns on a busy machine, with the same model, the commit before queues took 56, 61, 51, 71 and 58 ms, and the
scheduler now takes 29, 26, 43, 23 and 29. Much of that gain is one sum over all slices, which a profile showed as a fifth of the
old run, and which is no longer repeated for each worker.

What failed:
- **A placement never shrank.** Once the largest circuit of an SRS had left, workers were told for ever to fetch keys that
  no open set could give. And if it grew again at once, they were not told anything.
- **An upload that was not saved used up its queue's reservation**, so the retry waited 17 s instead of 10.
- **A batch that a new leader could not start kept its rank**, and its runs kept other queues out of a worker's memory.
  Letting the worker evict such runs was a wrong guess: two batches then evict each other without end.
- **A late reply was charged to another batch.** It is now charged to none.
- **The test for shortages** summed every slice's cost for every worker, at every tick: a quarter of the simulator's time.
- **A crawling worker got no help** once its host's budget for repeated work was spent. One that is twice as slow as its
  peers now does, and the worst of 300 such batches fell from 1.86 calm waits to 1.70.
- **Proofs piled up in the leader's memory** behind a batch that could not end (`replay 6282 --rollups`). Each gave its place
  to the next batch, and stayed loaded until it was published. Now only `batches_at_once` + 1 of them give up their places.

`replay 5807 --rollups` seemed to break the byte budget, with 4,560 bytes for one slice. The referee's count was at fault. The
store was full, so uploads were started and withdrawn, and one worker's orders came half a second late. It reported on 17
slices of a withdrawn upload, and the referee charged that to the next batch, which had one slice. A withdrawn upload is now
held to the budget for its own slices, and those no longer add to the next batch's allowance.

## On 32 machines

Each queue sends 2,500 payments on BN254, with a chain id of its own. That is each machine's load when 512 prove 40,000. [The
machines are described elsewhere](fleet-runs.md#with-queues-and-open-batches). A lone queue waited 11.1 s when calm
and 12.4 s under faults, where the single-queue version (`12fda12`) waited 12.0 and 12.6. Half an hour later the same machines
took a fifth more CPU time for a batch. Every proof was verified.

| | Target | Found | Batches |
|---|---|---|---|
| six queues, staggered, with a fault in each cadence | 1.3 times a lone queue's wait | 12.5 to 15.9 s for 17 batches, which is at most 1.28 times. **Then up to 27 s: missed.** | 24 |
| four together, with a fault in each cadence | 60 s | 52.4 s at worst | 16 |
| proofs an hour from four backlogs, against one | 0.95 | 314 against 331: **0.947, just missed** | 12, and 8 |
| beside a flood, against beside a quiet neighbour | 1.3 | 25.2 s at worst, against 21.1: 1.19 | 4, and 4 |
| a tiny circom batch, beside a backlog of large ones | its own 0.1 s, and 2 s | 0.3 to 0.9 s for eight, and **4.4 s for one** | 9 |
| a change of keys, with a batch every 15 s | 1.2 times a calm wait | 12.7 s at worst, against 12.2 before it | 5 |

- **Six queues were one too many for these machines** once they had slowed: a batch took 14 s of its 15. With one worker out, probably the hung one,
  admission refused the newest queue for 12 s, as it is meant to. That batch then fell on the next one's time, and the delay took a cadence to drain.
- A queue that is not the warm one takes about 6% more CPU. That would account for the four backlogs. [It lacked the
  warm one's caches](slice-memory.md#caches-that-queues-share), by our count.
- Two machines were lost for good during the last two rows, near the time of the 4.4 s. We did not confirm that as its cause.
- BLS12-381, and the other bad neighbours, were not run on separate machines.

### Again, with shared caches and the new admission

*2027-01-05.* The same load, on [other machines](fleet-runs.md#with-blobs-and-a-faster-prover). A lone queue waited 10.7 to 11.4 s on BN254, and about
19 s on BLS12-381. Each cadence of the first two rows and the last three had a fault, and one fault in each row was the leader's death.

| | Target | Found | Batches |
|---|---|---|---|
| six queues, staggered | 1.3 times a lone queue's wait | 10.6 to 12.0 s: 1.09 at worst | 24 |
| five together | 60 s, for four | 55.6 s at worst, and 45.8 for the fourth | 15 |
| the time to drain eight batches from four backlogs, and from one | 0.95 of the pace | 84.6 s for both | 8, and 8 |
| a tiny circom batch, beside a backlog of large ones | its own 0.1 s, and 2 s | 0.2 to 0.5 s | 12 |
| eight staggered | | 11.8 to 15.0 s, with the fleet never idle | 24 |
| BLS12-381, four staggered | | 18.3 to 20.6 s | 12 |
| BLS12-381, three together | 60 s | 58.6, 59.1 and **60.3 s** for the last of each cadence | 9 |

**So these machines keep the minute for eight staggered queues on BN254, or five that arrive together. On BLS12-381 it is four, or two.**
Nine staggered, or five on BLS12-381, would need more than the cadence, and were not run.

## What a second reading and the fault harness found

- **A flood starved a queue whose oldest batch was invalid.** Such a batch fails only once its earlier slices have been built, but
  it had been ranked with those that cannot end. The harness found it, and the simulator had no test of two kinds of trouble at once.
- A queue's status showed the trouble in another queue's key store, and so that queue's name. A worker now says which keys a problem is for.
- An upload's `Location` named the batch of that id in `default`. One queue's admin could add another's keys. Two changes of a queue's
  settings at once could undo each other. A circuit that split a batch wrongly could have aborted each leader in turn.

*2027-01-05.* Four more were closed later. Each has a test in the simulator.
- **Only the leader could not open one queue's keys.** It gave way only when all queues stood still, so that queue waited for ever. It now
  steps aside after five minutes, but only if a saved batch waits and workers have opened its keys. Our first rule asked for no saved
  batch, so one key file that no coordinator could read would have restarted every leader, for ever. For a queue with no saved
  batch, the leader now [hands its seat over](bugs/leader-without-keys-kept-its-seat.md) when it refuses an upload.
- **A client that kept abandoning uploads** got early work ahead of other queues' batches. After three, its open batches go last until it
  saves one. We count uploads and not their work, since a witness that hangs reports none.
- **The work kept from broken uploads had one bound for all queues.** There is now one for each set of keys, since a new leader learns
  an upload's keys from the workers, and not its queue.
- **The tiny batch's 4.4 s.** We had blamed the lost machine, but the clue was 63 stand-ins for two slices. Each holder was in a long task of
  the large batch, so the tiny one was hedged again and again. That counted as an overrun, it lost its due time, and it waited for the large
  batch's round. A batch now overruns only after 5 s of one core. With a worker killed at each of eleven tiny batches, the worst wait
  was over 2 s for 19 seeds of 40, and up to 5.1 s. It is now at most 0.33 s, as it is with workers that hang or crawl. One more fix was needed for
  that: a worker that never began on a slice no longer counts among the three that may try it. We have not run it again on real machines.

**A ledger that was damaged or had gone back showed one queue's token the other queues' names and last ids.** Those messages are made
far below the API, by code that knows of no tokens. Filtering names out of them would have left ids, and would have missed the next such
message. So the default is now the other way round. The text of any 5xx is shown only to a token for all queues, unless the code marks it as
public, and a status tells other tokens only their own queue's problems. A standby used to forward uploads without the token's queue. A
forwarded request that names none now sees nothing.

## What the scheduler costs

*2027-01-05.* The scheduler had grown from 4,858 lines to 7,239, and we hoped to bring it to 5,300. The fixes above and those to
[admission](admission.md) left it at 7,277, and simplifying took it to 6,951. **That misses the goal by far.** Of the 326 lines, 36 are two tests that now
drive the whole agenda from `tests/`. For 300 seeds the simulator's trace is the same before and after, step for step.

| Before | Now |
|---|---|
| three lists of what workers had refused or crashed on, and a type with 17 methods to reach them | one list of complaints |
| four tables of a worker's keys and paces, behind a second set of the agenda's methods | one entry for each SRS |
| three tables of the leader's sets of keys | one |
| three records of each worker's speed | one |
| a forecast's copy of a run, and a worker's stored tags | the run itself, and tags that follow from the challenges |
| methods that only passed a call on, and constructors that listed zeros | gone |

We had guessed that some mechanisms had stopped earning their lines. So we switched 17 of them off, one at a time, and ran four
files of the simulator's tests and three clusters with every kind of straggler. Where that showed nothing, we looked at the case that the mechanism is for.

| Switched off | What happens |
|---|---|
| leaving gaps empty; predicting what fits in a worker's memory; the lower price for a straggler; the pace of a running task; topping up a newcomer's keys | a test fails, for each |
| the price of a move to a worker whose memory is full | with two large slices a worker, 48.8 s for 45.7 |
| keeping later rounds from a busy taker | 3 to 4% on a calm wait |
| not balancing while inputs are on their way | with large inputs, 1.27 s for 1.16 |
| planning less urgent batches less often | with four queues, 40% more CPU for the whole simulation |
| not giving a slice back to a worker that was late with it | up to 3% with a crawling worker, which is within the noise |
| the timer that follows round trips; the pace that a worker tells a new leader; the learned limit for a witness; restoring homes; swapping slices of unlike cost; making room for a vital key; fetching on a draining worker | nothing in those runs, which lack their cases: slow networks, an idle new leader, slow circuits, restarts, unlike slices, and keys with no other holder |

None is over 40 lines, so we removed none. A search for repeated code found none either.

| What remains | Lines |
|---|---|
| events in and orders out: reports, planning, the table of runs, a new leader's start | 1,170 |
| the worker's agenda: tasks, memory, keys, and kept replies | 870 |
| what is known of workers: the failure detector, paces, quarantine | 800 |
| rounds, with wrong replies, checks and crashes | 790 |
| queues: a batch's life, the chain, priority, broken uploads | 720 |
| placement of keys and homes, with 80 lines of tests | 660 |
| balancing, with 190 lines of tests | 590 |
| the types of the interface, and the tuning | 390 |
| admission, and whether a queue fits | 340 |
| sets of keys and their costs | 330 |
| the status | 290 |

About 1,050 of those lines are comments, and 700 are blank. To reach 5,300 we would have to give up a feature, such as several queues or open batches.

## What is missed

We meant the scheduler, the coordinator and the worker to end up no longer than the 11,360 lines that they had. The fixes that
came before queues took them to 12,954, with the executor. Queues made that 14,440, and open batches 15,333. The restart, the deferred batches, the
resignation and the second placement are gone, and `leader/` decides nothing about a batch. But routes, tokens, metrics,
uploads and admission for each queue came to more than they did.

### What the daemons cost

*2027-01-05.* We then went through the coordinator, the worker and the executor, hoping to cut a quarter. They went from 8,094 lines
to 7,469, which is 8%, and from 11.4 tokens on a line to 11.6. The ledger gained 95 lines. **That misses the goal by far.**

| Before | Now |
|---|---|
| three tables of workers' links: their certificates, their leaders, and their ledgers | one, `linked_workers.rs` |
| two detectors that depose a leader | one, `takeover.rs` |
| four loops, in as many files, for progress, keys, revocations and other coordinators | two in `ledger_watch.rs`. We did not make them one, since a slow read of a record would then look like a break in contact. |
| a route by which standbys checked in | [a record in the ledger](watching.md#finding-the-other-coordinators) |
| a second server for a coordinator that is starting, a third router for standbys, and three layers | one router, behind one gate; CORS is tower-http's |
| five extractors in each route's signature | one `Call` |
| gauges that other code had to keep fresh | gauges that are read at the scrape |
| four types for how a circuit's code failed, and four for a split batch | `Failure`; `SplitBatch` and its summary |
| readers for 0.1's shared certificate, for older lists of tokens, and for older answers of the API | none. The shared certificate had let its holder take any worker's name. |

We had guessed that libraries would save much more. Our retry loops are three lines each, and a library's builder is no shorter. tower's limits
refuse or queue, where ours must evict a silent upload, or share one reading among scrapes. A search for repeated code found none.

| What remains | Lines |
|---|---|
| the leader's shell, its links, and the keys that it opens | 1,260 |
| the routes for outcomes, keys, queues and workers, with their errors | 830 |
| taking an upload through any coordinator, in bounded memory, with an answer that is always true | 620 |
| watching the ledger, and noticing a dead leader, a cut-off one, or a second ledger | 500 |
| checking a suspect batch, and a leader's doubts about its own memory | 480 |
| tokens, connections, and bounds on strangers | 470 |
| flags, starting and stopping | 440 |
| the status and the metrics | 410 |
| the worker: 500 for its links and its choice of ledger, 350 for keys, 140 for memory, and 100 for `--misbehave` | 1,640 |
| the executor | 810 |

Of all those, 4,800 are code. The rest are comments, blank lines, imports and unit tests. Each further cut that we could see gives up a
protection: about 300 lines for a leader with a bad bit, 300 for coordinators with different ledgers, or 300 for standbys that forward.
We kept them.
