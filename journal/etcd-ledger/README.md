# The ledger on etcd, and what it taught

Until `7d0ced82`, the ledger was etcd, with a guard around each member, bodies in files beside it, and an archive outside it. [One log](../one-log/README.md) replaced all that, and its page has the numbers.
**Nothing in this folder describes today's program.**

## What it taught

1. **Each new kind of copy multiplies the pairs that can disagree.** Every page below added a copy or a check to cure a real loss, and seven kinds of copy came of that. Now every copy has one layout, and all mending is copying.
2. **A recovery that merges two histories has no right answer.** Most of the last bugs needed a backup or a restore. Now a restore keeps one whole log, and gives up the rest.
3. **A disk cannot tell that it is old.** Only a copy outside the lost disks can show a loss, and only a whole copy can mend one. A high-water mark could merely halt the ledger.
4. **A warning gives no id back.** Serving on while the archive was down let one id get two receipts. Once the archive had to be up, etcd added no availability, which was the reason to drop it.
5. **A replicated store is not one store that is right or wrong.** One bad bit spread through etcd, because each member tested a transaction against its own copy.
6. **Guarding another program from outside means depending on its private files and timers.** Today's members apply the guard's rule, to distrust their own disks, from inside.
7. **Large bodies must not share a store with small, urgent writes.**

## The pages, in the order of the design's growth

| Page | What it decided |
|---|---|
| [The ledger](ledger.md) | Records went into etcd, by compare-and-set, or into redb on a lone coordinator. |
| [Failover](failover.md) | A standby took over when the leader's heartbeat in etcd had stood still for 1.2 s. |
| [The guard](guard.md) | Each member distrusted its disk at every start, and joined again. |
| [Promotion](promotion.md) | A learner was stopped while it was promoted, to avoid a stall of 7 s. |
| [Damaged copies](damaged-copies.md) | Every entry had a checksum, and each guard checked its own member. |
| [Rollbacks](rollback.md) | Coordinators kept a high-water mark, and halted a ledger that was behind it. |
| [Bodies](bodies.md) | Bodies left etcd, for files on the members. |
| [The archive](archive.md) | Each change was written to a folder or a bucket too, before anyone was told. |
| [Its outages](archive-outages.md) | The cluster stopped while that archive was down. |
| [Second copies](second-copies.md) | Each coordinator kept the pruned outcomes too. |
| [Recovery](recovery.md), and [its limits](limits-of-recovery.md) | One planner joined all the sources of a ledger, and some cases had no answer. |
| [The cost of those fixes](cost-of-the-fixes.md) | A save took about 6 ms longer. |
| [The idle load](idle-load.md) | etcd's load when idle was left as it was. |

Its bugs are listed by their causes: [guarding etcd](../causes/guarding-etcd.md), [history in etcd](../causes/history-in-etcd.md), [a full or slow ledger](../causes/full-or-slow-ledger.md),
[a ledger that went back](../causes/ledger-went-back.md), and [restores](../causes/restores.md).
