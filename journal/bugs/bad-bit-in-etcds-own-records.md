# A bad bit in etcd's own records kept the ledger down, or had a sound member replaced

**How it showed.** We stopped all three members, flipped one bit on the one with the longest log, and started them, with etcd 3.4.23.

| The bit was in | What followed |
|---|---|
| the index of the last applied entry, making it lower, or that record's name | etcd ended at each start, and the guards tried it for as long as we waited. |
| that index, making it far higher | The ledger took 53 s to heal, and no guard named the damage. |
| the revision of the last finished compaction | etcd counted its writes on from there. A sound member seemed to be behind, and its copy was replaced. |
| the name of the bucket of entries | etcd started with no entries, and ran until its guard had compared it with another. |
| the last compaction begun, a member's address, or the cluster's version | Nothing. |

**Cause.** The guard's check of a stopped member's database read only the ledger's entries.

**Fix.** It now also wants both buckets, an applied index between the log's snapshot and its end, and no compaction finished that was not begun (`disk/database.rs`).
An index that fits the log and is still wrong [was dealt with later](applied-index-skipped-a-write.md). Such a disk counts as damaged, and in the same trials each was named and replaced.

**Test.** `bits::a_bad_bit_in_etcds_own_records_is_found_before_it_starts`, in the guard's fault tests.

**Cost.** The log is read once more at each start.
