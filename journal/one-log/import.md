# The import

**The import takes the one latest copy of an old ledger, and refuses if anything shows that this copy lacks a change. It joins no histories.
It converts twice: once to write, and once to compare what the new ledger gives back. The label comes last.**

The new ledger later [fences the old one](../bugs/upgrade-gave-ids-twice.md), just before its first id.

## The problem

An old ledger has up to seven kinds of copy, in the formats of five builds: redb, etcd, the archive's log, its segments of pruned outcomes,
their second copies, backups, and the coordinators' marks. The old code that reconciled them was where most of its bugs were.

## Which copy counts

| Option | Verdict |
|---|---|
| Keep the old ledger's code, and let it recover first | 28,647 lines and etcd would stay, and opening a store changes it |
| Only a backup, taken by the earlier program | The least code. But a backup lacks pruned outcomes, and `tutti up` could not open an old folder by itself |
| Join all the copies | That is the old recovery again |
| **The latest copy, with every other copy and mark as a witness** | Chosen. A witness can only refuse. Other copies supply just what has a digest or never changes: bodies, seeds and pruned outcomes |

Each refusal has one of two cures. The earlier program mends its own data, or the operator gives `--last-id` and so gives the rest up. The
ids are skipped before the label is written: an import followed by a restore would serve from too low an id if it were killed between the two.

Two refusals go beyond the design. A copy whose ledger had an archive needs that archive, since a mistyped `--archive` would otherwise turn
pruned outcomes into 410s in silence. And a mark or a second copy with no ledger beside it stops a new ledger from beginning at id 1.

## Reading without changing

| Store | How | Rejected |
|---|---|---|
| redb | Through a copy-on-write backend, under a shared lock, so its recovery writes only to memory | A copy of the file needs as much disk again, and leaves seeds in a temporary folder |
| etcd | bbolt's pages are walked once, for the offset of each key's last write | Starting etcd. Replaying etcd's own log: the marks of all coordinators show whether the file lacks its end |
| A backup | Once for the offsets of its items, 8 bytes an id | Loading it. One from before queues is loaded all the same, as it was before |

Types whose bytes are the same in the log, such as sets of keys and chains' ends, are not copied. The log's format pins them, and the fixtures would fail.

## The tests

The real programs of 7d0ced82 (five kinds of ledger, with etcd 3.5.16), 12fda12 and a6db99d wrote fixtures of 8 to 122 kB. For 7d0ced82 they hold
about 200 requests each with their answers, and the proofs that it later made of the waiting batches. The new program must give the same
answers, and the same proofs byte for byte. What the tests found:

- If the label's own write landed damaged, every later `init` refused the archive. The founder now reads the label back, and mends it.
- A lost id below the last deleted one answered as deleted. Such ids now get an outcome of their own, and not only a range.
- One wrong guess was in a test: an etcd file that is cut to an eighth still opens, since most of it is unused room.

## Time and memory

`examples/large_import.rs` writes an archive of outcomes of 250 bytes, each with an idempotency key. One run each, on a folder, on a machine of
32 cores that other builds kept at a load of 20 to 130:

| Outcomes | The comparison's index | Time | Peak memory |
|---|---|---|---|
| 1,000,000 | In memory | 56 s | 750 MiB |
| 1,000,000 | In a temporary file | 69 s | 494 MiB |
| 5,000,000 | In a temporary file, filled 200,000 subjects at a time and not 256 packs | 591 s, of which 389 s on the processor | 935 MiB |

Most of the time is the comparison's look-ups. The archive's state is one object, with 75 bytes for each key, and stays in memory: 360 MiB of the last figure.
