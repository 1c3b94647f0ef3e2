# Keys change without a restart

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**The leader names the sets of keys in service, each batch names its set, and a worker keeps them all open.** So a new circuit, capacity or
curve is only a queue whose next batch names another set. The price is that only one large set is kept warm in a worker's memory, and a batch
of any other takes at least 3% longer.

Below, *the real batch* is 40,000 payments in 2^30 rows, and a *term* is one coordinator's time as leader.

## The problem

A *set of keys* is all that one setup makes. A ledger once belonged to one verifying key, so a new circuit, capacity or curve
meant a new cluster, with ids from 1 again. The aim was to change keys under load with no batch failed or refused.

Our first design
[restarted every worker](#rejected-one-set-for-a-term-and-for-a-workers-process).
[docs/operating/changing-keys.md](../docs/operating/changing-keys.md) says what an operator does.

## One worker, many sets

**The disk is named by SRS**, the structured reference string. A slice's key depends on the ceremony and the shape, and not on the
circuit: two chain ids and the random circuit gave identical keys from one ceremony. So the cache's folder is named by a digest of
the curve, the rows, the count of slices and slice 0's key. Slice 0 stands for the setup since every set has it, however few
slices are active. A worker can then list its keys before it has read any manifest, and its first inventory is complete.

**Only one set was kept warm,** until [small sets joined it](warm-sets.md). These are medians for one machine's share of the real batch, on one core with IFMA.

| | 512 machines, BN254 | 512, BLS12-381 | 128, BN254 |
|---|---|---|---|
| With shifted copies | 10.9 s | 19.2 s | no room |
| Warm, without them | 12.2 s | 21.4 s | 46.8 s |
| From cold, with its keys read from disk | 12.5 s | 21.6 s | 48.1 s |

Starting cold costs 3%, and a warm set takes 1.2 to 3 GiB. Shifted copies save a tenth, but take a batch's time to make.

All the sets' provers share one budget, so a batch for any set pushes out the others' caches, and last of all the warm set's keys.
Our first run of that took 209 MiB of 200: warming a set touched a whole budget's pages in columns of its own length, on
top of the other set's caches. The pool of columns now counts every length.

**Nothing that can hang is shared between sets.** The first draft had one key thread, on which the SRSs took turns. That is
fair when fetches fail, but a slow download is never given up, so one set's folder would have stopped all fetching. Each
SRS now has a fetcher, and each set a task that opens it. The folders of the sets that share an SRS are each other's mirrors.

**A circom slice's own file** belongs to a set, and its key to the SRS. The leader places only keys.

| Option | Against |
|---|---|
| A key counts as held once every set has its file for that slice | One set's missing file keeps the key from all the others. |
| Fetch a file when its task starts | A core waits for the store, with every queue's tasks behind it. |
| **Files follow the keys in the background, and a task waits at most 3 s for one that is missing** | The worker then gives up that whole set, until it has the files of all its slices. |

A set that has its SRS to itself fetches the file before the key, so for it a task never waits.

**A worker no longer opens keys before it dials**, since it does not know which. We feared that this would slow its start.
It did not: it now joins before it warms its caches. It also times one MSM of 2^12 points, so that a leader can say whether a
queue fits before any batch has run. That takes 10 to 100 ms. At 2^18, a point cost 0.44 times as much with IFMA, and about 0.7
times with AVX2 or no vectors. We scale by 0.55, so the guess may be a quarter out.

These are five runs of each design, in turn, with two workers on a host of 32 cores at a load of 75 to 104. The first set had two
slices of 2^17 rows of payments, and the second was a tiny circuit on the other curve. Every proof was verified.

| Seconds: median (range) | With restarts | Now |
|---|---|---|
| A whole cluster from empty disks, until it is ready | 2.4 (1.6 to 7.2) | 2.7 (1.9 to 3.9) |
| A worker that restarts with its keys | 0.63 (0.31 to 0.69) | 0.30 (0.26 to 0.34) |
| A worker that restarts with an empty disk | 1.6 (1.4 to 2.1) | 1.3 (0.9 to 1.8) |
| A batch of payments after one of the other set | 2.9 (1.6 to 5.6) | 2.1 (1.1 to 2.9) |
| The next batch of payments | 1.3 (1.0 to 2.1) | 1.7 (1.1 to 1.9) |
| A tiny batch after one of payments | 0.59 (0.40 to 0.95) | 0.25 (0.19 to 0.31) |

The host's noise is as large as most of these differences. No change of keys has been timed on separate machines, or at full size.

## A batch that was packed for the old keys

| Option | What goes wrong |
|---|---|
| The operator names an id ahead | A sequencer cannot know its batch's id before it is saved. |
| Switch at once, and refuse what does not fit | A batch that is being packed or uploaded is refused. |
| Switch at the first batch that fits the new keys | That can overtake an old one from another client. If the capacity shrinks, a small batch switches, and the next large one is refused. |
| **Each batch is saved under the first set that it fits** | Both sets stay in service until the operator removes the old one. |

The last also makes going back the same step as going on, and calling a change off the same step as removing old keys.
Its price is that "the id at which keys take over" is only a lower bound, so each outcome names its key.

## Where the new keys are

The first plan let the operator give any store, and recorded its address in the ledger. Then a node could start with
either address, so the ledger's binding, the high-water mark and the handshake each had to accept a list of keys. A
coordinator with the new address and an emptied ledger would have ignored its mark, and given out ids again. And nodes
do not all reach a store by the same address.

So a set is a folder inside the one store, and the ledger is tied to the manifest at the top for ever. No node's settings
change. The price is one small file that must be kept.

Workers once read that manifest too, from the first mirror that answered, and named it in their handshake. So one mirror
with the wrong manifest kept them out of the cluster. Now a worker reads only manifests whose digests its leader has named,
and the handshake has no keys in it. A worker with the wrong store joins, and says that it cannot open the keys.

## The chain

Two sets share a chain if their circuits have the same kind, curve and length of state. A flag for the operator would be
exact, but forgetting it would either fail a good batch or skip a check without a word. The rule errs towards checking the chain,
and `--rewind` is the way out.

## `GET /v1/key` can now say 503

It was answered from memory. Now a coordinator that is cut off could give a key that is no longer current, so it asks the
ledger. The harness had required 200 from it at all times. It now allows 503 there, and follows each such request with
one for the first key by its digest, which must still get 200 and the pinned key at all times.

## Rejected: one set for a term, and for a worker's process

This was the first design. It aimed at as few new mechanisms as could be, and left the scheduler and the handshake alone.
We weighed its options on paper.

| Option | For | Against, as we saw it then |
|---|---|---|
| The scheduler knows two sets | No pause at all. | Placement, costs, paces, the task table and the agenda are all per circuit. A worker would need two provers in one budget, which one already fills. |
| Two schedulers in one term | The scheduler stays as it is. | Every order and report must say whose it is, and both think that they own each core. |
| **A new term, and a new process** | Failover already replays batches, resolves uploads in doubt and rebuilds the placement. | A pause while workers restart. |

A batch for other keys was saved but kept from the scheduler, and the leader resigned when it was next. Each worker then
executed its own program again, which freed all of the old set's memory and kept the curve a type parameter.

**We guessed wrong that this was the smaller design.** It needed four more mechanisms, and the simulator ran none of them.

- *A second placement.* Each worker worked out its own share of the next set: the slices that lay beside those it held, when
  the two circuits were stretched to one length.
- *A file that named the keys in use*, and a way to ask the leader when that file was wrong.
- *Deferred batches*, and a new term for each of the operator's steps.
- *Held uploads.* A restart outlasted the 3 s for which a new leader holds an upload. We first admitted batches for 60 s whatever
  the count of workers, which broke the promise to refuse them when too few are alive. We then held uploads for up to 10 s.

It failed its users too. With a rollup that has two circuits, every turn from one to the other restarted the fleet, a proof of
0.4 s waited 12 s, and a third circuit was refused. A forced switch to keys that were too large ended every worker.

These were its measurements, on one host of 32 cores at a load of 100 to 290, so the times are upper bounds.

| Run | Result |
|---|---|
| Payments, 8 slices of 2^18 rows, 4 workers with 700 MiB each, real keys | The highest anonymous memory of any worker was 632 MiB before the change, 636 MiB while fetching ahead, and 671 MiB over four switches between the sets. |
| The same, from a worker's decision to restart until it follows the leader | 1.5, 1.5, 1.9, 2.0, 4.3, 5.1, 6.9 and 8.6 s. Four of the eight are past the 3 s for which an upload was at first held. |
| 64 workers, 3 coordinators, BN254 to BLS12-381, two clients for each circuit at once | 31 batches, 13 switches between the sets, none refused or failed. The worst wait was 5.2 s. |
| The same twice, with nine faults each: the leader paused, or it and a worker killed and wiped | 44 and 19 batches, 17 and 5 switches, none refused or failed. The worst waits were 13.0 and 14.6 s. |

Every proof in the last two rows was verified under its own key.
