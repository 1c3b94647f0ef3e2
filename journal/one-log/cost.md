# What the one log costs

2027-01-10. **Saves, reads of outcomes and takeovers are quicker than with the replaced ledger, and an aged ledger starts in half a second.** Three things are
worse than hoped: a fresh check on a bucket takes two round trips where it took one, a cache takes up to half a minute to build, and the source misses its aim by 59%.

[The figures](../../bench/results/figures.md#the-ledger) have every turn, and the method. They are of the ledger as it first ran whole, before the last
fixes to its copying and its commands. Nothing was tuned for them.

## Against the roofline

On that disk a synced write of 4 KiB took 0.23 to 0.28 ms, and a large one ran at 1.7 GB/s. A request that touches no store takes 1 ms, with its connection.
An object in a folder costs two syncs in a row, one of its file and one of its folder. An upload's new folder costs at least one more.

| | What the design needs, in a row | Roofline | Measured medians |
|---|---|---|---|
| A small save, on a folder | The body, the slot, a mirror: 7 syncs | 3 ms | 7 to 9 ms; 11 to 15 with three coordinators |
| A small save, on the bucket | The body, the slot, the boundary: 3 round trips | 92 ms | 99 to 101 ms |
| 38.5 MB, streamed, on a folder | As a small save, and a last chunk of 0.8 MB for each copy | 5 ms | 39 to 45 ms |
| The same, on the bucket | As a small save | 92 ms | 104 to 109 ms, and once 196 |
| 38.5 MB, whole, on a folder | Two or four copies, on this one disk | 48 or 94 ms | 343 to 347 ms; 391 to 452 with three |
| The same, on the bucket | 37 chunks and a seal, 8 at a time; the slot, the boundary | 212 ms | 444 to 478 ms, and once 1,079 |
| A small batch's wait, on the bucket | A save, the proof (about 30 ms), and a `Publish` of 2 round trips | 182 ms | 192 to 199 ms |
| A read of a published outcome | No call | 1 ms | 0.8 to 1.2 ms |
| A fresh check, on the bucket | The first free slot, and then its boundary: 2 round trips | 61 ms | 63 to 64 ms |
| A save after the leader freezes | 500 ms of silence, a stagger, a takeover and a save | over 0.5 s | 0.72 to 0.74 s; 0.84 to 0.88 on the bucket |
| A start with five million outcomes | Two listings, one state, and at most 512 loose entries | not computed | 0.5 s |
| A first start with them | 39,061 indexes read, 1.4 GB of rows written, and 4.5 GiB copied | about 4 s of disk | 246 s |

On a bucket, the small and the streamed saves are within a fifth of their round trips, and only a change of the rules would save one of those.

**A large body on a folder is far from the roofline, in both programs.** A streamed one takes about 33 ms more than a small one on a folder, but only about 6 ms more on the bucket.
So most of that time runs beside the body's last write, and hides behind a round trip. The coordinator finishes splitting the batch just then, which is the likely cause.
That was not traced, and nor was the time of a whole upload, in which the coordinator splits and hashes all of the body.

**One turn was slower:** the last two large figures of the new program's third turn, with three coordinators on the bucket. The machine waited for its host's processors
in that turn, twelve times as long as in that program's next worst. That is the likely cause, but the wait is known only for the turn as a whole.
So the bucket's cases ran again, on a later build and a fresh machine, which waited under 1 s in each turn. The new program was quicker in all 18 medians of saves. In milliseconds, with the worst last:

| | Coordinators | `7d0ced82` | The one log |
|---|---|---|---|
| Small | 1 | 226, 227, 227; 261 | 97, 99, 100; 101 |
| | 3 | 262, 270, 262; 296 | 99, 98, 99; 104 |
| Large and streamed | 1 | 171, 178, 173; 185 | 108, 105, 104; 112 |
| | 3 | 180, 188, 183; 198 | 114, 106, 109; 115 |
| Large and whole | 1 | 569, 616, 607; 622 | 414, 414, 397; 460 |
| | 3 | 699, 683, 662; 760 | 482, 458, 442; 535 |

## A fresh check takes one round trip more

An id that was not given out, the end of a list and a leader's refusal each took 33 to 38 ms on the bucket, and now take 63. Rule 4 reads the boundary only *after* it has found a free
slot, since a pack frees its slots after its index is there. Reading both at once could take a freed slot for the log's end. So the round trip stays.
The commoner read, of a published outcome, went from two round trips to none.

## The cache

A coordinator with an empty disk neither bids nor looks up a key until it has its cache. A standby's new disk stops no saves meanwhile. A lone coordinator's does, and so does the loss of every coordinator's disk.

The first cache had a row for each id and each key, with its entry's hash. With five million batches it took 246 s on a quiet machine. Each of its 15 million rows cost a search and two inserts, since the row before it
must name it, and each of 75 transactions scattered its keys over pages that it had to copy whole.

| Option | Verdict |
|---|---|
| Link the new rows that fall into one gap among themselves | Not tried. The keys, which are random, gain nothing |
| Sort all rows in runs on disk, and insert them in order | Not tried. It is a second way to fill the cache, and still writes 15 million rows |
| One row for each run of a queue's ids in a pack | Not tried. Runs overlap once a lost id is found, and with many queues they are one id long |
| No database, but 8 bytes of memory for each key | Not tried. Memory would grow for ever, and a start would still need a file |
| **Many subjects in a row, with positions in place of hashes** | Chosen. There are 144,000 rows and six transactions. A look-up that finds something reads that pack's index too. The indexes are read 64 at a time, which only a bucket should notice |

These runs are of a lone coordinator with an empty disk, and with the archive in memory. Its CPU time includes the copying of packs to its mirror, which runs meanwhile. The machine was busy, so compare the CPU times.

| | `opt-level` | Load | First save | CPU time | Cache | Peak memory | An old outcome |
|---|---|---|---|---|---|---|---|
| A row for each subject | 1 | 122 | 337 s | 298 s | 2,711 MiB | 120 MiB | 5.8 ms |
| Many subjects in a row | 1 | 73 | 89 s | 74 s | 472 MiB | 144 MiB | 5.2 ms |
| The same, with no allocation for each subject, and each queue's name hashed once | 3 | 82; 172 | 80; 88 s | 52; 52 s | 472 MiB | 156 MiB | 5.2; 10 ms |

The last row changes two things at once. The guess was 12 s, and it was wrong: redb is now under 2% of the profile, but the rest is flat. A quarter is the allocator, since each decoded subject owns its queue's name, and a tenth is
hashing small inputs.

### A quicker build

A coordinator cannot serve before it has its cache. Every upload has an idempotency key, and a key that seemed absent would get a second id. So the build itself had to get quicker.

- **An index keeps its subjects as bytes.** Only the cache decodes them, and it borrows each queue's name and hashes each key's bytes in place. The stored bytes and the cache's file are unchanged.
- **The mirror's old packs wait until an attempt to fill the cache has ended.** Their copying decoded every index a second time, beside the build.
- **Those packs are then copied eight at a time,** by the same walk as the cache's, which reads 64 indexes ahead.

These runs are of the library alone, with one heap and the archive in memory, from `Ledger::open` to a won term and the oldest outcome. The two builds took turns, at a load of 120 to 170.
The first two changes were timed only together.

| Five million batches | To the term | CPU time | Peak memory |
|---|---|---|---|
| Before | 54, 64 and 65 s | 58, 53 and 47 s | 124 MiB |
| After | 30, 34 and 30 s | 19, 18 and 17 s | 119 MiB |

With one million batches, and the mirror on the shared disk, the mirror was whole after 46, 47 and 127 s, at a load of 190 to 310. Before, no run had ended after 200 s.

Hashing the keys is now 13% of the profile, finding their rows 10%, and the allocator 15%. One task still does all that. Threads would each fill all 65,536 rows of keys, so merging their work would cost about what it saves.
The next step is to divide the rows among threads by their first byte, and to write one transaction while the next is gathered. That was not built, since only the loss of every coordinator's disk makes a client wait for it.

## The size

**The aim of 11,000 lines is missed: there are 17,442, of which 13,554 are code.** That is 61% of the replaced `ledger` and `guard`, and etcd has gone too. These are the files under each crate's `src/`.

| Crate | Aim | All lines | Inline tests | Blank | Comments | Code |
|---|---|---|---|---|---|---|
| `records` | 1,700 | 2,331 | 28 | 233 | 451 | 1,619 |
| `store` | 900 | 1,101 | 0 | 137 | 146 | 818 |
| `ledger` | 4,300 | 8,947 | 88 | 894 | 848 | 7,117 |
| `members` | 2,100 | 2,644 | 0 | 299 | 263 | 2,082 |
| `import` | 1,800 | 2,419 | 0 | 253 | 248 | 1,918 |
| All five | 11,000 | 17,442 | 116 | 1,816 | 1,956 | 13,554 |
| The replaced `ledger` and `guard` | | 28,647 | | | | 22,187 |

Counted as code, the other four crates together keep their aims, and all of the excess is in `ledger`:

| Part of `ledger` | Code | In the model? |
|---|---|---|
| Appends, mirrors, surveys, takeovers, repairs, fresh reads, the writer and views | 2,436 | The rules are, in 870 lines. Retries, limits on time and the words of each refusal are not |
| The operator's commands: `init`, `status`, `mend`, `backup`, `restore`, `fork`, `mirrors` | 1,266 | Only the restore and the change of mirrors |
| Heartbeats, elections, slow leaders, health, and the tasks that follow the log | 1,160 | No |
| Packs, the cache, and reading from whichever copy is sound | 629 | Only the freeing of slots |
| Copying, scrubbing and sweeping | 587 | In part |
| Objects, names, labels, options and errors | 497 | No |
| Bodies and uploads | 381 | In part |
| Proofs that return after a restore | 161 | Yes |

A search for public items, fields and variants that no other source names found none in these crates, and the compiler finds the private ones. All that serves earlier builds there reads their stored data, or halts beside a cluster of theirs that still writes.
So a smaller count would take a feature away.

## Not measured

Members as the archive, a real S3 server, a real network between coordinators, many clients at once, a start with a cold page cache or with an aged bucket, and the replaced ledger's own start with five million outcomes.
