# A bad bit in etcd's note of a compaction had both sound members replaced

**Who found it.** An independent test of the ledger.

**How it showed.** All members stopped, and on one disk a bit flipped in `scheduledCompactRev`. The guards started that disk, replaced both sound copies from it, and told the operator to test the sound machines.

**Cause.** [Our trials](bad-bit-in-etcds-own-records.md) found that bit harmless with etcd 3.4.23. Later releases count their writes on from that note, so the sound members seemed to be behind. The other numbers that etcd counts on from,
the finished compaction and the last record's revision, were checked already.

**Fix.** A compaction that has begun past the last record, and has not finished, is a flaw (`guard/src/disk/database.rs`). A finished one may be there, since it can delete the last record.

**Cost.** None.

**Test.** `a_bad_bit_in_etcds_own_records_is_found_before_it_starts`.
