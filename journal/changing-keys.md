# Changing keys without stopping

A ledger belonged to one verifying key, so a new circuit, capacity or curve meant a new cluster, with ids from 1 again.
The aim was to change keys under load with no batch failed or refused, and with as few new mechanisms as could be.
[docs/changing-keys.md](../docs/changing-keys.md) says what came of it. The scheduler and the handshake did not change.
The options below were weighed on paper: only the chosen ones were built.

## One set of keys for a term, and for a worker's process

| Option | For | Against |
|---|---|---|
| The scheduler knows two sets | No pause at all. | Placement, costs, paces, the task table and the agenda are all per circuit. A worker would need two provers in one budget, which one already fills. |
| Two schedulers in one term | The scheduler stays as it is. | Every order and report must say whose it is, and both think that they own each core. |
| **A new term, and a new process** | Failover already replays batches, resolves uploads in doubt and rebuilds the placement, and the harness tests all that. | A pause while workers restart. |

So a batch for other keys is saved but kept from the scheduler, and the leader resigns when it is next. Each of the
operator's steps ends the leader's term, in the transaction that records the step. A term therefore reads its keys once, and no upload
can be split under one rule and saved under another: that race needs no code. A leader that dies in a change is an ordinary failover.

A worker executes its own program again. Dropping the prover in place would need a way to stop threads that never
return, and would leave the allocator holding the old set's memory. With `exec` the curve stays a type parameter chosen
once, the process id stays for the supervisor, and the memory budget holds as it did.

## A batch that was packed for the old keys

| Option | What goes wrong |
|---|---|
| The operator names an id ahead | A sequencer cannot know its batch's id before it is saved. |
| Switch at once, and refuse what does not fit | A batch that is being packed or uploaded is refused. |
| Switch at the first batch that fits the new keys | That can overtake an old one from another client. If the capacity shrinks, a small batch switches, and the next large one is refused. |
| **Each batch is saved under the first set that it fits** | If batches for the two sets alternate, the workers restart each time. That costs only time, and ends when the operator removes the old set. |

The last also makes going back the same step as going on, and calling a change off the same step as removing old keys.
Its price is that "the id at which keys take over" is only a lower bound, so each outcome names its key.

With no batch waiting, workers stay with the keys that they have. Going over at the switch would hide one restart from
an idle cluster, but a sequencer that had not moved yet would then cost two restarts for every batch.

## Where the new keys are

The first plan let the operator give any store, and recorded its address in the ledger. Then a node could start with
either address, so the ledger's binding, the high-water mark and the handshake each had to accept a list of keys. A
coordinator with the new address and an emptied ledger would have ignored its mark, and given out ids again. And nodes
do not all reach a store by the same address.

So a set is a folder inside the one store, and the manifest at the top names the cluster for ever. No node's settings
change, and none of those three did. The price is one small file that must be kept.

## Who fetches which of the next keys

A second scheduler with no batches could place them, at the cost of a second kind of every key order and report.
Instead each worker works out its own share: the new slices that lie beside those it holds, when the two circuits are
stretched to one length. Each new slice then has the holders of one old slice, so the copies, their spread over hosts and
the shares by cores carry over. After the switch the scheduler tops up from what workers say they hold, as for any new leader.
If the new circuit has fewer slices, shares are even only on average until then.

## Admission while workers restart

A new leader holds an upload for up to 3 s while workers connect, and then refuses it. A restart at full size can take
longer: we measured 1.5 to 8.6 s on an overloaded host.

| Option | Against |
|---|---|
| Admit for 60 s whatever the count of workers | We built this first. It broke P6: with every worker dead, batches were saved, and the status said that 0 were needed. |
| Count a worker as alive for a while after it was told to restart | One that dies as it restarts is still counted. And nobody knows yet which keys it holds. |
| A restarted worker dials at once, to show that it is alive, and follows when it is ready | A second kind of link, and a second handshake. |
| **Hold the upload until the term is 10 s old, if enough workers were linked when it began** | A restart that takes longer costs a refusal, which the client retries. Workers that die just as the term begins delay the refusal by up to 10 s. |

The last leaves admission with no exception at all, since holding only puts the decision off. Held uploads count towards
the bound on uploads' memory, and pass to the next term if this one ends.

The ledger does not say which keys the workers have, and nor does the last outcome: after `switch` and `remove` with no batch
between them, the workers have the new keys and the last outcome has the old. So a set that takes no batches is never proven
with, and while two sets take batches, every term holds uploads in this way.

## The chain

Two sets share a chain if their circuits have the same kind, curve and length of state. A flag for the operator would be
exact, but forgetting it would either fail a good batch or skip a check without a word. The rule errs towards checking the chain,
and `--rewind` is the way out.

## `GET /v1/key` can now say 503

It was answered from memory. Now a coordinator that is cut off could give a key that is no longer current, so it asks the
ledger. The harness had required 200 from it at all times. It now allows 503 there, and follows each such request with
one for the first key by its digest, which must still get 200 and the pinned key at all times.

## What was measured

All on one host of 32 cores that others were using, at a load of 100 to 290, so the times are upper bounds and no more.

| Run | Result |
|---|---|
| Payments, 8 slices of 2^18 rows, 4 workers with 700 MiB each, real keys | The highest anonymous memory of any worker was 632 MiB before the change, 636 MiB while fetching ahead, and 671 MiB over four switches between the sets. |
| The same, from a worker's decision to restart until it follows the leader | 1.5, 1.5, 1.9, 2.0, 4.3, 5.1, 6.9 and 8.6 s. Four of the eight are past the 3 s that an upload used to be held. |
| 64 workers, 3 coordinators, BN254 to BLS12-381, two clients for each circuit at once | 31 batches, 13 switches between the sets, none refused or failed. The worst wait was 5.2 s. |
| The same twice, with nine faults each: the leader paused, or it and a worker killed and wiped | 44 and 19 batches, 17 and 5 switches, none refused or failed. The worst waits were 13.0 and 14.6 s. |

Every proof in the last two rows was verified under its own key. No change of keys has been run on separate machines, or at full size.
