# A smaller size's key left with its set

**Symptom.** Once a set of keys was deleted from the key store, `GET /v1/key?digest=` said 404 for the key that an old receipt named.

**Cause.** A queue's record keeps only each set's largest size's key.

**Fix.** The leader writes a smaller size's key to the ledger before the first outcome that names the key. Backups and the archive have such keys (`a_smaller_sizes_key_outlives_its_set_and_the_ledgers_disk`).

**Rejected.** All the keys in the queue's record: every coordinator reads that record each second, and 200 sets of 64 sizes would not fit in one value.
