# A ledger that was not pruned outgrew its members' memory

**How it showed.** It has three entries for each batch, so a million after a year of a batch every 90 s. With 900,000, each etcd peaked at 1.1 to 1.3 GiB, of which
0.3 was its file's pages. Nothing refused a batch.

**Cause.** etcd has an index of all its entries in memory, and the ledger was full only by its bytes, which would take four years.

**Fix.** `tutti ledger --memory-mib`, by default 1024, says how many entries fit: 1,024 for each MiB beyond 256. Each scrub counts them. While there are too many, the guard reports
that it is *crowded*, so coordinators [refuse uploads](full-ledger-strands-batches.md) and say what to do. etcd's own quota is untouched, so saved batches end, and pruning works.
Go's collector is held to seven eighths of that memory, where it had all of it.

| Other fix | Trouble |
|---|---|
| Pack outcomes too | they take a gigabyte a year, and a pack that is damaged would take many with it |
| Charge each kept id against `--quota-mib` | a small quota would refuse batches with memory to spare, and an id that a restore lost has one entry, not three |
| Go by etcd's resident memory | it swings twofold with Go's collector, and does not fall when outcomes are pruned |

**Test.** `a_ledger_that_is_not_pruned_is_full_before_it_outgrows_a_members_memory`, in `end_to_end/pruning.rs`. By hand, with 800,000 entries and the
default: uploads were refused within 40 s of the restore, and taken again after pruning. No etcd was seen to have over 800 MiB beside its file's pages.

At first there were three ways in which it [stayed full however it was pruned](pruning-made-no-room.md).

**Cost.** A default ledger that is never pruned refuses batches after about 260,000, in all its queues. Room shows only at the next scrub, up to a minute after pruning.

**Found by** reading the code.
