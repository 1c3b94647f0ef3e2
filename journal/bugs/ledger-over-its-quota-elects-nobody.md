# A ledger that is over etcd's quota elects no leader

**Who found it.** The test of [an earlier fix](uploads-at-once-overfilled-etcd.md).

**How it shows.** After `--quota-mib` is lowered below what the ledger holds, no coordinator leads until it is raised again.

**Cause.** A bid writes the seat and the epoch, and etcd refuses every transaction that has a put.

**Not fixed.** Three ways to elect were tried by hand, on one member of etcd 3.5.16 that held twice its quota:

| Attempt | Result |
|---|---|
| Hold the seat by a lease | etcd refuses to grant one |
| Lift the alarm, and then bid | etcd lifts it, and refuses the bid all the same |
| Bid by deleting the seat, and fence each write by its absence | The delete succeeds. But the fence then holds for two successors at once, and neither can record an epoch |

The third would make the expected failure pass, with two leaders. And no leader could make room: a pruning puts the ledger's revision, and etcd refused that transaction too.
So the cure must give etcd room. A guard could start etcd with a quota above its database's size, while batches are still refused by `--quota-mib`. That has not been tried.
It takes more than a flag. A member that rejoins starts empty, so it needs its source's size. The guard must lift the alarm by the raised quota. And the quota must not grow with each restart.

**Cost.** None.

**Test.** `a_store_that_is_over_its_quota_elects_a_successor`, which is expected to fail.
