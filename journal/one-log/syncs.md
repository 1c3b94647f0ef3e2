# One sync for each write to a mirror

**A mirror syncs once for an entry, and once for a body of any size.** Entries and packs stay the files that they were. An archive in a folder keeps its format, and syncs a body's folder once.

## The problem

[An object cost two syncs](stores.md), and a body's new folder two more. A tiny batch cost a mirror 12, and one of 12 MB cost 42. A cloud disk of 300 operations a second makes about 30,
which a mirror shares with a member. [Saves then took seconds](../bugs/syncs-stopped-saves-on-slow-disks.md). The least is three: the body, the entry that accepts it, and its outcome's entry.

## The design

A new file needs two syncs because its bytes must be durable before its name is. So a mirror makes the names first.

- **Spares.** A thread makes 64 empty files at a time under `spare-files/`, and syncs their names once. A write fills one, syncs it, and renames it. If a power cut undoes the rename, the bytes are still in the spare.
  An entry's spare is named for its slot, and the entry's envelope shows whether it is whole. Every reader of the folder looks there, and the next writer finishes the rename. With no spare at hand, a write takes the old way.
- **Bundles.** A body's chunks and its seal go into one spare, which ends in an index. Each chunk is sent towards the disk as it comes, with `fadvise`, so the seal's sync has little left. A mended part is a file beside the bundle.
- **Two calls of a store.** `stage` hands over an early chunk, and `commit` adds the last chunk and the seal, syncs, and names the staged parts that are lacking. A bucket does both with plain writes.
- **A later `Note`.** A calm batch's third entry is the `Note` that attests its outcome. It cannot ride with that entry, since it says that the entry was confirmed. It now waits five times as long as the last append took, between 100 and 500 ms, so a busy ledger on slow copies writes hardly any.

A failed sync is never repeated. Its spare or bundle is deleted, and the write begins again in another file. A mirror does not count an entry whose write has failed, even if its disk shows that entry.

**This rests on a rename that a power cut leaves done or undone,** as on every file system with a journal. On another, a cut may cost a mirror its last entries, which is a fault that the archive covers.

**Earlier versions refuse such a mirror,** since its label is stored with the number 100 before it. A leader sends plain writes to a mirror that knows no staging, so coordinators can be upgraded one at a time.
The archive and backups are unchanged. To go back, empty the mirrors' folders, and they refill.

## The options

| Option | Verdict |
|---|---|
| A write-ahead log beside unsynced files | Its one sync would serve all writers at once. But it writes bodies twice, keeps them after their batch, and brings back files that an operator has removed. Each file also needs its own sync before the log may forget it |
| Entries appended to one file | Every tool and page that names a slot's file would be wrong |
| Write under the final name, and sync once | ext4 and XFS then keep the name too, but a cut can leave a torn entry, which reads as damage |
| The final name in an extended attribute of the spare | `cp -r` drops it, so a copy made after a cut would lose the last entry |
| `syncfs` at the seal | It waits for every other program's writes |
| Keep the files, and sync a body's folder once | It leaves 8 syncs for a tiny batch, and one more for each MiB. The archive does this |
| Spares and bundles in the archive's folder too | Two machines would each hold a synced spare for one slot, and nothing would say which had won. A staged bundle would be private to a leader that may die. Operators also copy that folder to buckets |
| **Spares and bundles, on mirrors** | **Chosen** |

The writer already puts all waiting requests into one entry, so those share a sync. In an archive, bodies that are written at once share the sync of their folders' names. On a mirror two bodies share nothing, except as the file system's journal joins their syncs.

## What it gains

A preloaded library counted the syncs, and made them take turns for 30 ms each, with 50 ms more for each MiB. It lets no two syncs share a commit, so it is harsher than ext4. The machine was crowded, and no real slow disk was tried.

| Syncs of a mirror, for one calm batch | `f2d7d8c3` | Now | Of which |
|---|---|---|---|
| 236 bytes | 12 | 5.2 | The body, two entries, one or two `Note`s, and the first lots of spares |
| 12.2 MB, cancelled | 42 | 10 | The body, three entries, two `Note`s, and the file of hints twice |
| Each batch of the load below | 10.3 to 11.5 | 3.3 to 3.8 | |

The cache and a pack take about eight syncs in 256 entries, by the code. A `--mark-file` still takes two for each entry, on its own disk.

The load had sixteen queues, with 49 MB in each 12 s, and one more queue with two tiny batches a second. These are a tiny batch's seconds from its seal to its outcome, as the median and the worst of 100. Calm, they are 0.1 and up to 0.7.

| The slow disks hold | `f2d7d8c3` | Now |
|---|---|---|
| Only the mirrors, with a bucket, and every tiny batch in one queue. This is the mirrors' gain by itself | 15.6; 22.9 | 0.29; 0.60 |
| Each a mirror and a member, with only the mirrors changed, and that one queue | 97 of 100 refused | 25.6; 31.5 |
| Each a mirror and a member, with both changed, in three runs | 94 of 101 refused | 0.57; 1.35, then 0.66; 1.91, then 0.65; 2.29 |
| The mirrors, and on a fourth an archive's folder | 10.6; 21.7 | 0.91; 1.75 |
| The mirrors, and on the leader's an archive's folder too | 81 of 100 refused, in one queue | 7.9; 20.4 |

With members, a large batch was saved 0.21 to 0.27 s after its seal, against 1.0 s if the library charges all its bytes at the sync, as a kernel would without `fadvise`.

## What stands in the way

- **The worst waits are over 1 s more than calm.** The bytes fill 39% of such a disk, the bodies' syncs a fifth, and the entries take what is left. Each entry waits for a member's sync and then a mirror's, each behind whatever chunks came first.
- **One queue's unnamed uploads are saved one after another.** With three a second in one queue, the median was 0.84 to 1.13 s, and the worst 2.8 s.
- **An archive's folder still takes eight syncs for a tiny batch,** which is too many beside a mirror on one slow disk. Bundles would save three, at the price of a format for archives.

## A start costs the same at any age

A folder may just have been copied, so its recent files are synced before the first write. That looked at every pack. A writer syncs a pack's bytes before it names them, so only a copy has unsynced packs, and then the oldest are recent too.
So only 256 of the packs' files are looked at, and the whole disk is synced if the oldest of those is recent. A copy that adds a few packs to many old ones is left to the kernel, which writes it within 30 s.

## The tests

`store/tests/unit/power.rs` records what each sync of a real folder makes durable. At every sync it builds what a cut would leave: nothing unsynced, or a random part of the names and bytes, some of them torn. It also fails each sync in turn. Nine mutants of the folder each failed these tests.
The harness cuts the power of real ext4 disks. `end_to_end/syncs.rs` counts a coordinator's syncs, and `stored/folders.rs` opens folders of `f2d7d8c3`.
