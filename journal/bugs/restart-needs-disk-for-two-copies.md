# A ledger member that restarts needs disk for two copies

This is open. It breaks promise 46, which gives a member 10 GiB.

**How it showed.** One copy can take that much: etcd's quota is 8 GiB, and its log comes on top. After a restart a member holds two, so [the ledger's page](../../docs/operating/ledger.md) asks for 20 GiB.

**Cause.** A member that restarts copies the ledger afresh. It keeps its old copy until the new one has been checked, and is known to have all that the old one has.

**Why it is open.** Deleting the old copy first is what [lost published batches](guard-deletes-the-better-copy.md). Under half the quota,
a ledger that is already larger would [elect no leader](slow-and-full-ledger-lost-its-leader.md).

The chart gives a member 20 GiB, and [the checklist](../../docs/start/production.md) asks for 30 GiB for a coordinator with a member. Neither allows for every copy that can be set aside from a full ledger.

**Test.** `copies::a_restarted_member_needs_disk_for_only_one_copy`, in the guard's fault tests, is expected to fail. It shows the second copy on a small ledger.

**Found by** reading the code.
