# The ledger is etcd, used only through compare-and-set

*Begun on 2027-01-04, and last changed on 2027-01-05.*

*The bodies, which this page keeps in etcd, [have since become files on the members](bodies.md).*

**The records of batches and their outcomes are saved in etcd, and every write is a compare-and-set that checks who leads. A lone
coordinator uses redb under the same logic.** So safety rests on no clock or lease, and on no consensus code of our own. The price
is a second program to run, about 1 GiB of memory for each member, and [a guard](guard.md) that keeps an old or empty disk from
voting.

The ledger's key `seat` is its record of who leads, `beat` is the leader's heartbeat, and a *term* is one coordinator's time as leader.

## The problem

A batch of 25 to 35 MB must be on two disks before it is acknowledged, and that is on the critical path. Ids and
outcomes must come in one order, however many coordinators think that they lead.

## The choice of engine

We compared these before writing any code. Only etcd was run; the rest was read.

| Option | Why not |
|---|---|
| openraft | We would write the log, snapshots and network: 2,500 to 3,500 lines, by estimate. A wiped node still needs a guard. |
| hiqlite | By default it acknowledges before it syncs. |
| NATS JetStream | Jepsen reported lost acknowledged writes. |
| etcd, with bodies in Garage or Ceph | A second cluster to run. |
| **etcd, bodies and all** | Chosen: 70 MB in chunks took 0.6 to 1.2 s on loopback. It needs [a guard](guard.md). |

A lone coordinator uses redb, which needs no C compiler. Both sit under one small trait, which began as three methods (read, peek,
compare-and-set), and all the logic is above it, so one test suite and one simulator cover both.

## Decisions

**No leases, watches or elections of etcd's.** In an early experiment we saw a woken etcd leader revoke a live lease, and 3.4's changelog
lists lost watch events. Every write compares the key `seat` instead. See [failover](failover.md).

**Reads go through the log.** Before 3.4.42 a linearizable read can be stale after a pause. A read inside a transaction
that also deletes a key that does not exist cannot be. It costs a sync, and works when etcd is full. Chunks skip
this, since they never change and their hash is checked.

**Every transaction is harmless when repeated.** So a call can be sent to a second member after 100 ms of silence
([later, if the ledger is slow](../bugs/copies-swamped-a-slow-ledger.md)), and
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

With etcd's defaults an early experiment showed 7.4 GiB of memory and 4 GiB of log after 60 batches of 70 MB, both still growing. The
bounds come from a snapshot every 500 entries, Go's soft limit of 1 GiB, compaction every second, and defragmenting a
large file once it is nearly empty. etcd purges its log only every 30 s, so the log's peak is 30 s of writes.

## What the tests found

Changing one byte of an embedded ledger's file made redb drop the last commit, silently: with one sync a commit, it cannot
tell damage from a torn write. Two-phase commits make that an error, for a second sync.

## Several queues

*2027-01-05.* A cluster served one rollup, and a change of keys ended the term. Now each queue has its own ids, chain and keys.

| Option | Why not |
|---|---|
| A ledger for each queue | Each has a seat and a beat, so queues could have different leaders over the same workers. |
| One record with every queue's progress | One read and one check. But every write would carry all the queues, and one bad bit would stop them all. |
| A lock and a compare-and-set for each queue | Writes of different queues could overlap. But a mark would need a revision for each, and a lost queue would have none to compare. |
| **Keys for each queue, under one seat, one lock and one [revision](rollback.md)** | Chosen. A write holds the lock for one transaction and one sync of the mark. Bodies go up outside it. |

The queues' progress lies next to the revision, so one read gives it all with the check for a rollback. That read has 256 entries,
which is where the limit of 200 names comes from. Transactions check only the seat and the revision. So a queue's damaged record can be
read from another member, and if no copy is good, the term begins without that queue and sweeps none of its chunks.

**The term reports its writes in order**, from under its lock. Before, the leader learned of saves in the order in which their callers
woke, and three places made up for that. `tests/rivals.rs` now checks the reports too, while queues are removed and added. Seed 50
failed: a term that was deposed while it read its inheritance saw a queue's backlog from before its removal, and its record from after.
"No earlier term can write now" was true, but a later one could. A term now reads the seat once more before it reports anything.

**Taking turns.** Each upload had 16 chunks in flight, and then waited in line for the lock, so 200 uploads stood 200 times in
front of a neighbour. Now a queue has one allowance of chunks, and one place in that line. `tests/neighbours.rs` counts the
store's commits while a neighbour saves and publishes one batch, beside 200 uploads: at most 12, against 1,204 without the
allowance and 199 without the single place. The bytes for waiting bodies are shared equally, and not by demand, so that what a
queue may save does not depend on its neighbours' traffic.

**The ledger keeps each chain's tip**, in the transaction that publishes an outcome. A new leader used to search old outcomes for it, so
pruning had to stop at the last proof. The first plan had the leader pass the new tip in. But then a bad bit in its memory would be
saved for good, under a valid checksum. So the ledger works it out from the batch's record. The term's own copy of a queue has the same
weakness, so it is kept under a checksum in memory, which costs no read of the store.

The tip made backups harder. They used to take whatever outcomes they found, but a tip belongs to exactly one of them. A backup now reads a
queue's progress and tips after its bodies, and cuts the queue there. A test with a busy leader showed that pruning could take the last
outcome of that cut, and the backup now reads the queue again if so.

**An old ledger is refused untouched.** For etcd I thought that only meant writing nothing. But a new guard on a real old disk found every entry
without its checksum, called the disk damaged, and advised `tutti ledger recover`. It now looks for an old ledger first, and exits.
Opening a redb file writes to it. I expected redb's
read-only mode to do, and a unit test agreed. A real ledger from the earlier program did not: a coordinator never closes its file, even on
SIGTERM, and that mode refuses a file that needs recovery. So the format is first read through a copy-on-write view in memory. The price
is a second recovery at each start: with four bodies of 30 MB waiting, opening took 160, 147 and 148 ms, against 110, 105 and 106. A new name
for the file would have cost nothing, but the earlier program would then take the folder for empty, and give out id 1 again.

## Pruning

*2027-01-05.* Every outcome stayed for good, and would fill etcd's quota in about five years. But four things read old entries.

| Reads | If it were simply deleted | So |
|---|---|---|
| A client, by id or as a list | A missing outcome looks like damage, or like an id that was never given out | The last pruned id is written with each deletion, and the answer is 410 |
| A repeated request, by its idempotency key | The batch would get a second id | The idempotency keys are kept |
| A new leader, for the end of the last proof | After a long run of failures any batch could start the chain anew | The chain's tip is saved with each outcome. At first, pruning stopped at that proof |

A coordinator's high-water mark once named a batch too. It now names a [revision](rollback.md), which pruning leaves alone.

### By count or by age

An age is what operators think in. But one wrong clock would then delete everything, and nothing else in the ledger rests on a
clock. A count needs none. The default keeps everything, since deleting what was confirmed as saved is the operator's choice.

### Keeping the idempotency keys

Most APIs let them expire. That makes a promise depend on how late a retry comes, and needs a second index to find the keys of an
id. Kept, they cost under 200 bytes each in etcd's file (measured on 20,000), where a batch cost about 3,600 in all. So the
ledger still grows, but fills its quota in about ninety years. etcd's memory ran out far sooner, so pruning now
[packs them](../bugs/idempotency-keys-outgrew-the-memory.md).

### Backups

A backup is read while the leader prunes, so it could hold a batch's record without its outcome, which a restore refuses. It
reads the last pruned id after the entries, and leaves out all up to it. If pruning has reached the last outcome of the copy, it reads that
queue again.

### A chain whose keys are removed

*2027-01-05.* Such a chain does not hold pruning back, or one change of curve would stop it for good. But its keys can be added again. With
its last proof pruned and a later failure kept, the leader took it for a chain with no proof yet, and failed a valid batch.
Taking any start once the search meets pruned ids would have been two lines, but would prove a replay. So before a term prunes,
it recorded where each such chain ended. [Saving every chain's tip](#several-queues) has since replaced both that
and the search.
