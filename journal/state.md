# The state is tiles in redb, which are read when they are needed

*2027-01-10.* The packer read, hashed and rewrote its whole state for each batch: 2.3 GB at 2^24 accounts, and 6 s for an empty batch. The aims were 0.1 s for that,
and 3 s for 49,152 payments on four cores. **The first is met. The second is missed without IFMA, and has not been timed on a quiet machine that has it.**

## The design

A *tile* has a few levels of the tree below one node. A lowest tile has 8 leaves and their 14 nodes, in 1.1 KB, and three fill a page. A higher one has six levels, and fills a page.
In memory the tiles are a persistent tree, so the same three operations serve everything:

| Operation | Replaced |
|---|---|
| A clone shares all tiles | the copy of every balance in a snapshot, and the packer's own undo table |
| A walk down two trees, wherever their hashes differ | the scan for an undo record. It also finds what a save must write, so nothing tracks what is dirty, and a save works from any state in the file |
| A tile is read when it is first needed | the load of the whole file, in the commands. `State::load` still reads everything, so that a program's state does not depend on its file |

redb checks no checksum when it reads. So each tile has one, which starts from the hash that its parent expects: a tile of another time is damaged too.
A failed read yields an empty tile and a lasting error, which is checked before anything is recorded, sealed or saved. The other way was a `Result` from every lookup of a node.

Nor does a writer check redb's own pages, such as the map of free pages. [That lost states](rollup-checks.md#the-bug), so `state/bookkeeping.rs` checks them before each seal and each write,
and `state/pages.rs` holds every page that redb reads to the checksum that pointed to it.

## The roofline

A full batch names about 74,000 of 2^24 accounts, nearly each on a page of its own, and 30,000 higher tiles. So a B-tree writes 105,000 pages, or 0.42 GB. Writing that in order took 0.5 CPU-seconds.
By our count a log-structured store does no better here: merging a `k`th of the state in each batch, and keeping `k` batches' changes of 30 MB, is least at 0.4 GB too.

## The stores

One thread, dummy tiles for 2^24 accounts, three batches, on a machine with a load of 45. Times are CPU-seconds.

| Store | Create | File | Read a batch | Write it |
|---|---|---|---|---|
| redb, one table, plain inserts | 56 | 8.9 GB | 0.4 to 0.5 | 2.3 to 3.0 |
| the same with 16 leaves in a tile | 28 | 4.6 GB | 0.4 | 1.9 to 2.3 |
| **redb, with tables by size, filled by a cursor** | 12 | 3.3 GB | | 1.7 to 2.6, at a load of 80 |
| LMDB, through heed | 3.6 | 3.7 GB | 0.25 | 0.9 to 1.3 |

LMDB writes in half the time. We kept redb: it was a dependency already, it is one file, and LMDB needs C, `unsafe` and a mapping that kills the process if the file is cut short.
Four tables on four threads, or a cache of 2 GB, did not make redb quicker. The first row had one tile on each page, probably because each insert landed beside a large tile and split its page.

## Results

`crates/payments/examples/measure_pack.rs`, from files to files with a cut at 2^16 entries and six blobs, on four cores of a quiet AMD EPYC **without IFMA**.
Old and new ran in turns, three times, with two full batches each. These are the ranges, in seconds.

| Accounts | `7d0ced82`: empty | full | `payments`: empty | full | `rollup`: empty | full |
|---|---|---|---|---|---|---|
| 1,000 | 0.08 to 0.11 | 14.9 to 17.3 | 0.06 to 0.07 | 3.7 to 4.8 | 0.02 to 0.04 | 3.4 to 4.4 |
| 1,228,800 | 0.46 to 0.63 | 16.4 to 21.2 | 0.07 | 5.6 to 7.9 | 0.03 to 0.06 | 5.7 to 8.6 |
| 2^24 | 5.7 to 13.6 | 23.0 to 28.6 | 0.06 to 0.08 | 8.0 to 11.0 | 0.02 to 0.04 | 7.9 to 11.3 |

The first row's gain is not the store's. The new commit has other changes to the hash and the packer, and we did not find which of them it comes from.
The store's own gain is the growth down each column: a full batch over 2^24 accounts cost 8 to 12 s more than over 1,000, and now costs 4 to 6 s more, of which deeper paths are a part.
The file grew from 3.0 to 3.9 GB in two batches, since redb frees a commit's old pages only later.

That table is from before three more changes: a directory for searches in the tree's history, siblings that are merged on all threads, and a state that is freed on another thread.
We timed those together, with the same batch's bytes, for `rollup` over two million accounts, on four IFMA threads at a load of 195. In three turns, user time fell from 7.7 or 8.4 s
(once not measured) to 5.9 or 6.0, beside 1.2 s in the kernel. The wall time fell from 6.8, 7.2 and 7.9 s to 4.7, 5.8 and 5.6.

A packer was killed 271 times within 0.4 s of its first write to the state. It left the old state 160 times, and the new one, with its batch, 111 times.

## Wrong guesses

- We expected the store to be most of what is left. In a profile of `rollup` over two million accounts, with IFMA, the tree's formulas took 21%, searches in its history 12%, and lookups in tiles 5%. No function of redb's took 1%.
- An undo record was named by its payments hash. In `rollup` a record has no key, so two batches that differ in one sign-up's key would have overwritten each other's records. There the name hashes the root too.
- `State<R>` first needed a bound on `R`, which broke programs that hold a state in a generic struct. Tiles now hold raw words.

## What is left

The inserts now run before the seal, beside the notes. [The sequencer's page](sequencer.md#speed) has the times of each step.
