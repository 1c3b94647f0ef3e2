# The ledger's age is off every running path

**A start, a takeover, a save, a restart of a backup, a quick status and an idle minute make the same calls at any age. Packs are found by their numbers, and no stored name or object has changed.**

## The problem

Sixteen queues at 12 s make half a million packs a year, of two objects each. Three things grew with them.

| What grew | Where |
|---|---|
| Listings of all packs | The tender and the scrub, every ten minutes; the backup, at each new pack; the status; each leader of a restored ledger; `mend` and a restore |
| A walk down the indexes, one at a time | Each survey that met an old disk |
| The cache's leaves | Each save, each new pack, and a build with the square of the age |

## Which packs a copy has

The chain's eras give each pack a number (`runs.rs`). A store answers `has_each` for some thousands of neighbouring names: a folder by one `stat` for each, and a bucket or the members by a listing that begins at the first name.

A copy that is being refilled has a gap in its middle, which no sample finds. So each copy has one new object, `chain/packed`: how many of the oldest packs it has been found to have, under which label (`older.rs`).
It goes back with a snapshot, and vanishes with the copy. A round looks at the 1,024 to 2,047 packs beyond it, at the oldest pack, and at 4,096 others in turn. Any gap beneath it deletes it, and all packs are then looked at.
A ledger without that object gets one such pass, beside the service, so the upgrade needs no migration. Earlier programs ignore the object.

| Option | Verdict |
|---|---|
| Time each page of a listing | Done before. Nothing failed any more, but a listing would take 25 minutes at ten years |
| A folder for each thousand packs | Rejected. It needs a migration of every copy, and the list of folders grows too |
| Packs of packs | Rejected. Every copy would rewrite old objects, and a read of one outcome would need ranges |
| Fill from the oldest pack upwards, so that a copy's packs have no gap | Rejected. New packs are written meanwhile, so the gap only moves |
| Remember the last pass in memory | Rejected. Each takeover would make a full pass |
| Read each pack in place of `has_each` | Rejected. That is the scrub, at 2,000 times the bytes |

**Packs off the chain are evidence,** and a listing was how they were found (`holdings.rs`). A restore still finds every one: it lists a page, follows those packs by their numbers, and lists again from where they end. It keeps only the ends of each row.
The leader and the status list nothing. They ask for the packs beyond each closed era's end, up to the copy's last slot in that era, and then until 480 in a row are missing.
So they miss a lone pack far beyond a late disk's own log. `tutti ledger restore --from` that disk finds it.

## Whether an old entry is on the chain

Only the hashes can tell, from a recent entry downwards. The cache has the last entry of every pack, and a walk's result is remembered. Each is a fact of the form "this entry is an ancestor of that one",
which never goes out of date. A short walk shows that the descendant is on the chain that is asked about (`ancestry.rs`, `landmarks.rs`).

Reading the index at that place from a copy that has the newest pack was rejected. The stale copy itself soon has the newest pack, and may have another history beneath it.

## The cache

| Option | Verdict |
|---|---|
| Sorted runs that are merged in tiers | Not built. A look-up would read dozens of runs, and the largest merge takes gigabytes |
| Leaves that split, filled 32 MiB at a time | Rejected. Random keys touch every leaf, so a build stays quadratic up to 10 GB |
| **Leaves that split, and one sort through a scratch file** | Chosen (`rows.rs`, `additions.rs`) |

## Measured

Three coordinators and a folder in memory, on crowded cores. The programs before and after this change took turns, three times. Each cell has the best and the worst run, in seconds.

| Batches; packs | | 50,000; 390 | 500,000; 3,900 | 5,000,000; 39,000 |
|---|---|---|---|---|
| A restarted `backup --follow`, until it is whole | before | 0.7 to 0.8 | 5.9 to 6.8 | 47 to 64 |
| | after | 0.15 to 0.24 | 0.15 to 0.43 | 0.5 to 0.9 |
| `status --quick` | before | 0.11 to 0.13 | 0.14 to 0.21 | 0.4 to 0.7 |
| | after | 0.13 to 0.15 | 0.13 to 0.18 | 0.17 to 0.22 |
| A takeover, until a save | before | 0.06 to 0.09 | 0.06 to 0.09 | 0.11 to 0.16 |
| | after | 0.07 to 0.13 | 0.07 to 0.13 | 0.06 to 0.16 |
| A start of all, until a save | before | 0.55 to 0.57 | 0.40 to 0.55 | 0.8 to 2.4 |
| | after | 0.40 to 0.47 | 0.43 to 0.49 | 1.2 to 1.4 |
| A start with no cache, in CPU time | before | | | 12.6 to 14.6 |
| | after | | | 6.9 to 7.4 |

What still grew in a start and in the backup was the folder's own sync of recent files. Once that was bounded too, one run at five million batches started in 0.41 s with 47 MiB, and its backup was whole in 0.25 s.
The cache's file there has 544 MiB, and had 1,088.

A bucket 30 ms away gave these, once each: a start on a disk of two months saved within 11 s, against none in 120 s, and a mirror of large outcomes was refilled through 30 Mbit/s within 49 s, against never.

The wide test counts at the stores, so its figures hold for every kind of archive. These are the calls to all copies, with what follows in the next seconds.

| Packs of four entries | A save | A takeover | A start | A quick status | A restart of a backup | Eleven idle minutes |
|---|---|---|---|---|---|---|
| 10 | 43 | 356 | 744 | 32 | 125 | 8,897 |
| 1,000 | 43 | 363 | 772 | 44 | 158 | 8,621 |
| 10,000 | 43 | 363 | 772 | 44 | 148 | 8,621 |

**No real ledger of ten years was made.** Ten million foreign names were put among the packs of a young one, which shows only that nothing lists them. The bucket took 20 ms for a call, and 150 ms for a page.

| Seconds, in one run | A start of all | A takeover | `status --quick` | `status` | `mend` | `backup --follow` |
|---|---|---|---|---|---|---|
| A folder | 0.4 | 0.1 | 0.2 | 0.4 | 0.6 | 0.2 |
| A bucket | 1.0 | 0.6 | 0.4 | 1.5 | 1.9 | 0.4 |

A restore of four such folders from a fifth took 223 s, in which it went through the directory again and again. In the bucket it listed every name at first, since the client had escaped the `~` that was to skip the foreign ones.

## One folder with ten million names

On ext4 with blocks of 4 KiB, in memory, a new name took 11 µs in the first million, and 18 µs from the second to the twelfth. **The directory was full at 12,452,266 names,** with `ENOSPC`, which is twelve years of sixteen queues.
It then had 579 MB. The feature `large_dir` adds a level to its index, and the manual says so. That was not tried here.

## What still grows

- **A first save when every coordinator's disk is empty or old.** A key that seemed absent would get a second id, and only the indexes show which keys are taken. With one sound disk, the others fill beside the service.
  The cure is to keep the cache's rows in the archive, which is a new kind of stored object.
- **Whatever promises to read everything:** the full status, `mend`, a restore, a fork, and a backup without `--follow`. They take bounded memory, and read several packs at once. Each of a restore's three readings also goes through a folder's directory at least twice.
- **The time to notice.** The names of all packs are looked at in 9 days at ten years. The scrub still reads one object in 5 s, and so takes 19 months. Only the full status is quicker.
- **One pass over the names after an upgrade, a restore or a gap,** beside the service. The quick status makes its own until that has ended.
