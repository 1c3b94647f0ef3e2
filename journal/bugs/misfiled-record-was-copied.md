# A running member's damaged file passed its scrubs, and ended each member that copied it

**How it showed.** In trial 20425 of `harness/bits.py`, a bit flipped in the revision under which a heartbeat was filed, on a running member that was
etcd's leader. It became about 2^47. That member's guard saw nothing for 125 s, until it was itself restarted. Meanwhile another member restarted,
copied that database, and ended with "'put' with an unexpected smaller revision". It did so 31 times, and each attempt left a copy in `set-aside/`.
Nothing was lost, but only one running member had a sound copy.

**Cause.** A scrub read through etcd, which finds its entries by an index in its memory. The heartbeat was soon written again, so etcd never
looked for the old record, and no compaction reaches so high a revision. But a new member builds its index from every record in the file. The guard
read that file only while etcd was stopped. And a failed join was tried again from the same source.

**Fix.**

- Each scrub now also reads the file, as the check of a stopped member does. A join already waits for the source's scrub. The rest is as for any
  damage: the member hands over the lead, votes until the others can do without it, and is then replaced.
- That check missed a *deletion* that is filed in the future, since a deletion does not repeat its revision. It must now follow the record before it, or the last compaction.
- After 2, 4, 8 and so on failed starts, a joining guard has another member lead, and copies from that one. This is for damage that no check knows.

| To read a file that etcd is writing | Result |
|---|---|
| Ask etcd for a snapshot | Not built. It needs room for one more copy, and writes the whole file at each scrub. |
| Read it whole, and again if etcd has committed meanwhile | Not built. etcd commits ten times a second, so a large file would never be read. |
| **Believe a page only if the headers have not changed, and otherwise go on from the same key** | Chosen. A commit never writes over a page of the trees before it. |

**Tests.** In the guard's fault tests, `bits::a_restarted_member_does_not_copy_an_old_value_that_is_filed_in_the_future`, its twin for a deletion, and
`bits::a_member_whose_joins_fail_tries_another_source`. All three fail without the fix. `disk/database.rs` tests the reading that commits interrupt.

On whole clusters we made the trial's flip in etcd's leader, and restarted another member. Most such flips soon end the leader's etcd, which was always mended.
Before the fix, one that did not ended the joining member 18 times in 40 s. With it, the running guard named each such flip, and no joining member ended.

**Cost.** A scrub reads the entries twice, so a join waits longer for it. With a backlog of 2 GiB, on a host of 32 cores at a load of 45 to 150, three members voted
14 and 20 s after a restart of one (15 and 21 s before), and 38 and 40 s after a restart of all (22 and 27 s before). A quorum came as soon as before.
In a third run, at a load of up to 200, the restart of one took 72 s. A member that cannot start for reasons of its own causes a few changes of etcd's leader.

**Not covered.** etcd still sends its database to a lagging member without asking, so damage that is younger than the last scrub can spread.

**Found by** a trial of `harness/bits.py`.
