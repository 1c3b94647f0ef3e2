# Where the ledger lives

## The problem
A batch of 25 to 35 MB must be on two disks before it is acknowledged, and that is on the critical path. Ids and
outcomes must come in one order, however many coordinators think that they lead.

## The choice of engine
From a study made before the code. Only etcd was run; the rest was read.

| Option | Why not |
|---|---|
| openraft | We would write the log, snapshots and network: 2,500 to 3,500 lines, by estimate. A wiped node still needs a guard. |
| hiqlite | By default it acknowledges before it syncs. |
| NATS JetStream | Jepsen reported lost acknowledged writes. |
| etcd, with bodies in Garage or Ceph | A second cluster to run. |
| **etcd, bodies and all** | Chosen: 70 MB in chunks took 0.6 to 1.2 s on loopback. It needs [a guard](guard.md). |

A lone coordinator uses redb, which needs no C compiler. Both sit under one trait of three methods (read, peek,
compare-and-set), and all the logic is above it, so one test suite and one simulator cover both.

## Decisions
**No leases, watches or elections of etcd's.** The study saw a woken etcd leader revoke a live lease, and 3.4's changelog
lists lost watch events. Every write compares the key `seat` instead. See [failover](failover.md).

**Reads go through the log.** Before 3.4.42 a linearizable read can be stale after a pause. A read inside a transaction
that also deletes a key that does not exist cannot be. It costs a sync, and works when etcd is full. Chunks skip
this, since they never change and their hash is checked.

**Every transaction is harmless when repeated.** So a call can be sent to a second member after 100 ms of silence, and
nobody has to decide whether the first is dead. If a commit stays in doubt for 5 s the term ends: the next one's write
to `seat` settles it. "Full" needed care too: by our reading of etcd, it can apply a write and then say "no space".

**Garbage is whatever lies between live uploads.** My first idea was a marker key for each upload, deleted by its commit.
On paper, a late copy of the marker's write brings it back, and the collector then eats a committed body. Now an upload
is named (epoch, sequence), a name is never used twice, and a sweep deletes the key ranges between the live ones. It
needs no listing, and is safe however late it lands. `tests/rivals.rs` tries that with 500 seeds.

**The gRPC messages are derived by hand**, with prost: 250 lines for ten calls. The `etcd-client` crate needs protoc, and
protox would add a protobuf compiler to every build.

**A restore keeps the batches that waited in the backup.** Failing them along with the lost ids would be simpler, and
would throw away saved data. The lost ids' outcomes are written ahead, and come into view in their turn.

## Saving 35 MB
`measure::saving`: three members in network namespaces on one busy 32-core host, with one disk. The cap is on all that a
host sends. Median (worst) of 5, in ms. There was no election in any run.

| Cap | In flight | Save | Read back | A small read meanwhile |
|---|---|---|---|---|
| none | 16 × 128 KiB | 561 (637) | 270 | 25 (90) |
| none | 16 × 256 KiB | 223 (263) | 155 | 11 (53) |
| 120 MB/s | 16 × 128 KiB | 625 (643) | 393 | 29 (93) |
| 60 MB/s | 8 × 128 KiB | 1,250 (2,223) | 661 | 36 (200) |
| 60 MB/s | **16 × 128 KiB** | 1,246 (1,269) | 654 | 68 (90) |
| 60 MB/s | 32 × 128 KiB | 1,272 (1,311) | 685 | 115 (171) |
| 60 MB/s | 8 × 512 KiB | 1,282 (1,315) | 683 | 96 (247) |
| 60 MB/s | 16 × 128 KiB, to a follower | 1,244 (1,251) | 633 | 74 (99) |
| 6 MB/s | 16 × 128 KiB | 12,238 (12,326) | 6,282 | 693 (802) |
| 6 MB/s | the same, to a follower | 13,108 (19,118) | 6,162 | 720 (1,563) |

Under a cap, the time is that of etcd's leader sending two copies (1,167 ms at 60 MB/s), and more in flight only delays
the small writes. Larger chunks win with no cap, but etcd always keeps its last 5,000 entries in memory: 625 MiB of
128 KiB chunks. I expected writing to etcd's leader to beat writing to a follower. It does so only on the slowest link.
It stays because it spares a one-core follower the relaying, which I did not measure.

## Memory and disk
`measure::footprint`, two runs: 300 batches of 35 MB, back to back. The largest member, in MiB.

| | Heap | Log | Database |
|---|---|---|---|
| From batch 25 to 300 | 1,000 to 1,003 | 490 to 3,800 | 160 to 225 |
| 45 s later | 1,003 | 123 | 225 |
| A full backlog, 61 batches | 1,003 | up to 1,800 | 2,150 |
| A minute after it drained | 1,008 | 123 | 2 |

With etcd's defaults the study saw 7.4 GiB of memory and 4 GiB of log after 60 batches of 70 MB, both still growing. The
bounds come from a snapshot every 500 entries, Go's soft limit of 1 GiB, compaction every second, and defragmenting a
large file once it is nearly empty. etcd purges its log only every 30 s, so the log's peak is 30 s of writes.

## What the tests found
Changing one byte of an embedded ledger's file made redb drop the last commit, silently: with one sync a commit, it cannot
tell damage from a torn write. Two-phase commits make that an error, for a second sync.
