# A backup that turned up gave its proofs back, but not their verifying key

**Who found it.** An independent test of the operator's tools.

**How it showed.** The lost history had switched to the keys `v2`, and the restored ledger to `v3`. A restore with a backup of the lost history brought its proofs back, but `GET /v1/key` gave 404 for their key. A routine backup to the same file then failed for good.

**Cause.** The restore kept one of the two records of the queue, and so dropped the sets that only the other had used.

**Fix.** Each used set of a record that gives way is added to the end of the queue's sets, out of service. No index changes, so every batch keeps its set.

**Rejected.** Keeping only the key, as for a smaller size, would answer `GET /v1/key`. The list of keys would still lack the set, and the backup would still fail.

**Cost.** Such a set counts towards a queue's 200, and is listed after later ones.

**Test.** `the_keys_of_a_late_backups_proofs_come_back_with_them_and_stay`.
