# A ledger that is over etcd's quota elects no leader

**Who found it.** The test of [an earlier fix](uploads-at-once-overfilled-etcd.md).

**How it showed.** After `--quota-mib` was lowered below what the ledger held, no coordinator led until it was raised again.

**Cause.** A bid writes the seat and the epoch, and etcd refuses every transaction that has a put.

**What failed.** Three ways to elect were tried by hand, on one member of etcd 3.5.16 that held twice its quota:

| Attempt | Result |
|---|---|
| Hold the seat by a lease | etcd refuses to grant one |
| Lift the alarm, and then bid | etcd lifts it, and refuses the bid all the same |
| Bid by deleting the seat, and fence each write by its absence | The delete succeeds. But the fence then holds for two successors at once, and neither can record an epoch |

The third would make the expected failure pass, with two leaders. And no leader could make room: a pruning puts the ledger's revision, and etcd refused that transaction too.
So the cure must give etcd room. A quota that follows the database's size was rejected: a member that rejoins starts empty, and would need its source's size.

**Fix.** etcd has no quota of its own. The coordinators already refused batches at three quarters of `--quota-mib`, and that is now the only limit.

**Cost.** What an operator writes, such as a restore, is no longer stopped at the quota. An alarm that was raised under an earlier release still needs a higher `--quota-mib`.

**Test.** `a_ledger_that_is_over_its_quota_proves_what_waits_and_refuses_the_rest`, on real processes. It replaces an expected failure on a made-up store that refused every put.
The guard's four tests of the alarm now give etcd its quota themselves, as an earlier release's guard does.
