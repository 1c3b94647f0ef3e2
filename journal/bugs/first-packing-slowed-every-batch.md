# The first pruning of an old ledger slowed every batch

**How it showed.** A replicated ledger had 700,000 idempotency keys that were not yet [packed](idempotency-keys-outgrew-the-memory.md), as after
two years. In 80 s, pruning packed 1.4% of them. Meanwhile a batch that took 2 s came to take 17 s, and each took longer than the last.

**Cause.** Each step asked for the first 96 of all the single keys, and etcd walks every key in a range, whatever the limit. So the work grew with
the square of their number. A step holds up every other change, and each outcome starts another series of steps.

**Fix.** Pruning keeps a cursor, of the kind that [backups use](old-ledger-is-slow-to-check.md). The same ledger had 6% packed in 30 s, and no batch took 5 s.
Both runs were on a crowded machine.

**Test.** `packing_the_keys_of_an_old_ledger_takes_work_in_proportion_to_them`, in `crates/ledger/tests/backups.rs`.

**Cost.** None.
