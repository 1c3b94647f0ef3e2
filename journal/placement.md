# Who holds which keys

*Begun on 2027-01-04, and last changed on 2027-01-05.*

**Each slice's key is on [six or eight](zones.md#how-many-copies) workers' disks, scattered over the fleet. Workers say what they hold, and the leader only adds to
that.** A key takes seconds to fetch, so only a worker that has it can take a slice over, and a placement that is saved nowhere
cannot be wrong after a lost disk or leader. With eight, the price is 0.9 GiB of disk on each of 512 machines, or 3.6 on 128. Workers fetch
keys from a store, and [ask the next mirror as well when one is slow](#mirrors-of-the-key-store).

## The problem

The key of a slice of 2^21 rows is 128 MiB. Fetching or deriving it takes seconds, and loading it from disk about a tenth of one.
So a *stand-in*, a worker that takes a slice over, is only of use if it has the key already, and a slice can move freely among
those that do.

## Options

| | Trouble |
|---|---|
| Hashing slices onto workers | stable, but uneven: with 440 slices on 512 workers some get two or three, and a round waits for them |
| A table saved in the ledger | one more thing to keep true, and wrong whenever a disk is lost |
| Everybody holds every key | 55 GiB on each machine |
| **Workers say what they hold, and the leader only adds to that** | chosen |

Only the last was built. Nothing is saved: a new leader has the whole placement once the workers have said hello, and
the tests check that it fetches no key. A worker with an empty disk is told its old list again.

## Moving slices

This search dates from the first scheduler, and still evens out the *homes*, the workers that start on each slice.
Five spare machines then held 120 of 507 keys, so most slices had no idle holder. But every slice has busy ones. Between batches a
search finds a chain: the neighbour takes this slice, its neighbour takes that one's, and so on to a spare. Each link
costs one key load. So any spare can replace any worker by the next batch, with nothing fetched. The same search takes
slices off slow machines, and evens out the load when there are fewer workers than slices.

At first it moved whatever looked 25% better. On an overloaded host with 1,000 workers that was 3,336 moves in seven
batches, all of them noise. Moves for speed were then limited to an eighth of the slices after each batch.

## A restart that did not leave things as they were

A worker that returned got its own slices back. But while it was away, its slice might have gone to a busy worker, which
had passed its own on to a spare. That second move was never undone, so the busy worker ended with nothing. An end-to-end
test that restarts six workers of twenty failed on it now and then. Each move now remembers whose absence caused it.

## Slices of unlike cost

*2027-01-05.* Every fourth slice of payments is now [plain](payment-circuit.md#laying-the-same-rows-out-better), and a quarter
cheaper. Homes were chosen by the count of slices. Where each worker holds every key, slices are dealt out in turn, so one of four
workers got all the cheap ones. Homes now go by cost.

We expected that to shorten the wait, and in the simulator it does not. These are means of 24 batches, as wait ÷ ideal, with
the stand-ins in a batch:

| Slices, workers, a cheap slice's cost | By count | By cost |
|---|---|---|
| 446, 64, 0.75, alike machines | 1.065; 20 | 1.064; 20 |
| the same, machines that differ | 1.128; 70 | 1.124; 63 |
| 445, 16, 0.75, alike machines | 1.013; 9 | 1.012; 9 |
| the same, machines that differ | 1.055; 48 | 1.059; 51 |
| 96, 12, 0.2, alike machines | 1.055; 9 | 1.054; 9 |

Keys are scattered, so a new fleet's homes get a fair mix anyway. A home moves only for a gain of 15%, and work stealing evens
out the rest. We kept it for the case above, which a unit test has.

## Rejected: spare machines that hold many keys

The first scheduler gave each worker one slice, and kept the other machines as *spares*. Now each machine has several slices,
and every worker holds an equal part of the copies. [Why there are eight](balancing.md#eight-copies-of-each-key) is
on the page about work stealing. These were the old rules.

- Each slice has one worker that starts on it, and at least three more holders, one of them on another host.
- Spares are stocked first, with up to 24 keys each, until three of them hold each key. With 72 spares that is 18 keys
  each, so that when 26 machines die at once nearly every slice finds an idle stand-in of its own.
- A worker that has been away for less than two minutes is expected back. Only a slice's first stand-in is replaced
  meanwhile. When it returns it gets its slice back, so the spare with its many keys is a spare again.
- A new cluster hands out no keys until all its workers are there, or none has come for 3 s.
- Fetching takes the core from proving. A busy worker fetches only what a proof is waiting for, and one key a batch.

### How many holders (simulated)

440 slices on 512 machines; waits in seconds, median / worst of 24 seeds.

| | Calm | One killed | 5% killed at once |
|---|---|---|---|
| 3 stand-ins, all of them spares | 19.1 / 21.3 | 19.8 / 24.5 | 25.3 / 34.3 |
| 4 spares for each slice (an earlier commit) | 19.1 / 21.0 | 19.6 / 24.6 | 25.6 / 33.8 |
| 6 stand-ins: three spares and three busy workers | 18.9 / 20.6 | 19.5 / 24.4 | 21.9 / 29.3 |

We had guessed that spares were what mattered. But spares are the slowest machines, since slices move off those, while
a fast busy worker is free for much of each round. So from 2^19 rows the default was 6. For smaller slices it was 3,
because a thousand workers on one host share a disk.

Moving for a gain of 10% or 5% instead of 25% changed the medians by less than the noise.

## Mirrors of the key store

*2027-01-04.* With real keys every worker needs the store, and there was only one. A server that trickled held a fetch for up to an hour.
Worse, a node that had all its keys on disk could not restart while the store was down, for want of the manifest.

| Option | |
|---|---|
| Fail over after a timeout | When 64 workers saturate the mirrors, every download is slow, and each gives up what it had. |
| Race all mirrors | Each key crosses the network once for each mirror, even when all is well. |
| Fetch ranges of one key from several | The fastest, but a wrong hash then names no mirror. |
| **Hedge: ask the next as well when one is slow** | Chosen. Nothing is given up until another has won. |

None of the others was built. An object's hash picks the first mirror, which spreads the load with no coordination. The
manifest has no hash to check, so it follows the operator's order.

`status` learns of trouble in two ways. A worker reports what its own fetches met, which is the only way to know of a wrong
object or a slow path. Coordinators also read each mirror's manifest every 10 s, since a worker with an empty disk could then not
connect, and so not report, while the store was down.

[On 64 machines](../bench/results/ceremony/README.md#from-empty-disks-to-the-first-proof), three bad mirrors ahead of a good one delayed the
first proof by about a second.

Each node keeps the manifest and the shared objects in its own folder. The manifest's copy is asked last, so new keys in the
store win over it, unless the store then takes more than 2 s. A worker was then turned away for having other keys, until
[leaders began to name the manifests](changing-keys.md#where-the-new-keys-are).

### A folder that hangs, and a mirror with another set's manifest

*2027-01-05.* With a named pipe in place of a folder's manifest, a coordinator lost a thread every 40 s, and stopped serving at 512. A read
from a file system cannot be called off, so each timeout left its thread behind. Refusing files that are not regular ends
that example, but a network mount can hang in the same way. So a folder is also read by at most 16 threads, each counted until
its call returns. The limit alone would not do: threads that are stuck on a pipe never return, even once it is replaced.

A manifest that was asked for by its digest came from the first mirror that had any, and was compared only afterwards. So one
wrong copy hid the sound ones. The comparison is now part of the read, like an object's hash.
