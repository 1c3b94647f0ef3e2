# Making a new machine useful

*2027-01-08.*

**A worker with an empty disk is promised its home slices, and downloads their keys first, four at once. Spare copies wait.**

## The roofline

The largest rollup has 1,364 keys of 50 MB, and 128 workers have 10.7 home slices each.

| Limit | Rate | Ten home keys | All 64 keys |
|---|---|---|---|
| A link of 1 Gbit/s | 125 MB/s | 4.0 s | 25.8 s |
| HTTP, BLAKE3 and the write to the page cache together, measured with no throttle at a load of 100 | 330 to 660 MB/s | 1.5 s or less | 10 s or less |

Nothing is synced, so the disk matters only once the page cache is full. The link is the limit.

## What was wrong, and what each change gains

From `tutti-simulator fleet join`, as means of 8 seeds. The changes were measured together, and each row has the figure that its change is aimed at.

| Change | Figure | Before | Now | Roofline |
|---|---|---|---|---|
| Homes are promised | until the machine has ten home slices | not within nine batches | 5.2 s | 4.0 |
| Four downloads at once | all keys of eight copies, if a connection gives 0.25 Gbit/s | 135 s | 37 s | 34 |
| [Six copies](zones.md#how-many-copies) | all keys | 33.9 s | 25.4 s | 25.4 |
| First copies are dealt evenly, and spare ones wait | copies of each key that a new fleet has fetched when it can prove | 1.45 | 1.00 | 1 |
| | that time, with a store of 10 Gbit/s | 82 s | 54 s | 55 |
| Those, and four at once | that time, with a store that is no limit | 13.5 s | 5.0 s | 4.4 |

The model shares the store in steps, which is how it can be 1% under a roofline. The machine's first task now ends later, after 2.3 s and not 1.4, since its first four keys share the link.

- A home moves only for a gain of 15%, so a newcomer used to stop short of its share. A promise passes over that rule.
- Keys for each core were compared as whole numbers. So workers of eight cores were dealt anything from 8 to 16 first copies, and the fleet waited for the unluckiest.
- Four downloads at once would by themselves make a fleet with one slice a worker fetch four copies before its first proof. So spare keys wait for a worker's urgent ones, and then start with one at a time.
  Holding every spare copy until the whole fleet has its first ones was not built: one zone with no route to the store would then stall the others.

## The real path

One worker fetched 16 real keys of 50 MB from a local HTTP server, which waited 50 ms before each answer and sent at most 1 Gbit/s. Old and new ran at the same time, at a load of 82 to 89 on 32 cores.
Times count from the process's start, in three runs.

| A connection gives | | First key, s | Eleventh key, s | MB/s |
|---|---|---|---|---|
| 1 Gbit/s | one at a time | 0.7, 1.0, 0.8 | 5.3, 6.0, 5.5 | 109, 98, 107 |
| | four at once | 2.1, 1.8, 2.0 | 5.3, 5.0, 5.3 | 121, 124, 122 |
| 0.25 Gbit/s | one at a time | 2.0, 2.1, 2.1 | 18.7, 18.9, 18.8 | 30, 30, 30 |
| | four at once | 1.9, 1.9, 2.0 | 5.2, 5.3, 5.5 | 120, 119, 117 |

## Mirrors that are all busy

A download under 4 MB/s [is raced by the next mirror](placement.md#mirrors-of-the-key-store). With 128 workers on a store of 10 Gbit/s, every download is that slow, so three mirrors would each send most of every key.
A hedge is now called off unless it is twice as fast, and a mirror is not asked while it has lately been as slow. In the unit test, five files of 10 s each take under 1.1 copies. The old rule works out at 2.4.
