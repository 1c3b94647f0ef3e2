# The ledger's whole history was kept in etcd

**etcd suits a small, bounded set of keys, and history belongs elsewhere.**

Every outcome and idempotency key had an entry in etcd. Tests used young ledgers, so the costs of age showed late. Pruning was added
to bound those costs, and brought bugs of its own.

Old outcomes now move to [the archive](../etcd-ledger/archive.md) by default. Idempotency keys stay in etcd, and a client that [names its ids](../named-ids.md) sends none.

## What we learned

- **Entries run out long before bytes do.** etcd keeps an index of every entry in memory.
- **etcd walks a whole range, whatever the request's limit.** Paging to the last key takes time with the square of the ledger's age.
- **Test with a ledger that is years old.** Compactions queued without end only past about 90,000 keys.
- **Making room must not need room.** Pruning waited for new outcomes, which a full ledger never gets.
- **Store what must outlive pruning.** A chain's end was found by searching outcomes that could be pruned.

## The bugs

Lost data:

- [An old ledger filled up with deleted bodies, with no fault at all](../bugs/compactions-queue-for-ever.md)
- [Adding a removed queue again deleted its outcomes](../bugs/queue-that-was-added-again-was-pruned.md)
- [The ids that a restore had skipped pushed real outcomes out of a pruned ledger](../bugs/skipped-ids-pruned-real-outcomes.md)
- [Keys that were added again did not keep their chain's last proof until the switch](../bugs/keys-added-again-lost-their-last-proof.md)

Wrong answers:

- [A valid batch failed after its chain's keys were removed and added again](../bugs/pruned-chain-lost-its-end.md)

Crashes and hangs:

- [Checking an old ledger took hours, and its backup filled the memory](../bugs/old-ledger-is-slow-to-check.md)
- [A ledger that was not pruned outgrew its members' memory](../bugs/kept-outcomes-outgrew-the-memory.md)
- [A ledger that was full by its entries could stay full, however it was pruned](../bugs/pruning-made-no-room.md)
- [One queue's failed batches filled a pruned ledger for good](../bugs/failures-filled-the-ledger.md)
- [After a restore, the ids that an idle queue skipped keep the ledger full for the others](../bugs/idle-queue-keeps-a-restored-ledger-full.md)
- [Pruning makes no room in an embedded ledger that has filled its disk](../bugs/pruning-frees-no-disk.md)
- [A member whose etcd was down kept a pruned ledger full](../bugs/stopped-member-kept-the-ledger-full.md)
- [A pruning that had failed waited for an outcome that might never come](../bugs/failed-pruning-was-not-retried.md)
- [A restarted member of a ledger with millions of entries takes minutes to join again](../bugs/old-ledger-member-joins-late.md)

Other broken promises:

- [Idempotency keys took a pruned ledger past its members' memory](../bugs/idempotency-keys-outgrew-the-memory.md)
- [The first pruning of an old ledger slowed every batch](../bugs/first-packing-slowed-every-batch.md)
