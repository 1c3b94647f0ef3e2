# Who holds which keys

> **History.** Spares with many keys were replaced by copies that are scattered over all workers, and homes that follow
> their speeds. [docs/scheduling.md](../docs/scheduling.md) has the present design, and [balancing.md](balancing.md) the
> reasons.

A slice's key is 128 MiB. Fetching or deriving it takes seconds, and loading it from disk about a tenth of one. So a
stand-in is only of use if it has the key already, and a slice can move freely among those that do.

## Options
| | Trouble |
|---|---|
| Hashing slices onto workers | stable, but uneven: with 440 slices on 512 workers some get two or three, and a round waits for them |
| A table saved in the ledger | one more thing to keep true, and wrong whenever a disk is lost |
| Everybody holds every key | 55 GiB on each machine |
| **Workers say what they hold, and the leader only adds to that** | chosen |

Only the last was built. Nothing is saved: a new leader has the whole placement once the workers have said hello, and
the tests check that it fetches no key. A worker with an empty disk is told its old list again.

## The rules
- Each slice has one worker that starts on it, and at least three more holders, one of them on another host.
- Spares are stocked first, with up to 24 keys each, until three of them hold each key. With 72 spares that is 18 keys
  each, so that when 26 machines die at once nearly every slice finds an idle stand-in of its own.
- A worker that has been away for less than two minutes is expected back. Only a slice's first stand-in is replaced
  meanwhile. When it returns it gets its slice back, so the spare with its many keys is a spare again.
- A new cluster hands out no keys until all its workers are there, or none has come for 3 s.
- Fetching takes the core from proving. A busy worker fetches only what a proof is waiting for, and one key a batch.

## Moving slices
Five spares hold 120 of 507 keys, so most slices have no idle holder. But every slice has busy ones. Between batches a
search finds a chain: the neighbour takes this slice, its neighbour takes that one's, and so on to a spare. Each link
costs one key load. So any spare can replace any worker by the next batch, with nothing fetched. The same search takes
slices off slow machines, and evens out the load when there are fewer workers than slices.

At first it moved whatever looked 25% better. On an overloaded host with 1,000 workers that was 3,336 moves in seven
batches, all of them noise. Moves for speed are now limited to an eighth of the slices after each batch.

## How many holders (simulated)
440 slices on 512 machines; waits in seconds, median / worst of 24 seeds.

| | Calm | One killed | 5% killed at once |
|---|---|---|---|
| 3 stand-ins, all of them spares | 19.1 / 21.3 | 19.8 / 24.5 | 25.3 / 34.3 |
| 4 spares for each slice (an earlier commit) | 19.1 / 21.0 | 19.6 / 24.6 | 25.6 / 33.8 |
| 6 stand-ins: three spares and three busy workers | 18.9 / 20.6 | 19.5 / 24.4 | 21.9 / 29.3 |

We had guessed that spares were what mattered. But spares are the slowest machines, since slices move off those, while
a fast busy worker is free for much of each round. So from 2^19 rows the default is 6. For smaller slices it is 3,
because a thousand workers on one host share a disk.

Moving for a gain of 10% or 5% instead of 25% changed the medians by less than the noise.

## A restart that did not leave things as they were
A worker that returned got its own slices back. But while it was away, its slice might have gone to a busy worker, which
had passed its own on to a spare. That second move was never undone, so the busy worker ended with nothing. An end-to-end
test that restarts six workers of twenty failed on it now and then. Each move now remembers whose absence caused it.
