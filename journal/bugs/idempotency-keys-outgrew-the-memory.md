# Idempotency keys took a pruned ledger past its members' memory

**How it showed.** With the 1,050,000 keys of three years restored to it, and one outcome, each etcd peaked at 1.03 to 1.06 GiB.

**Cause.** Keys are promised for good, each had an entry of its own, and etcd has an index of all its entries in memory.

**Fix.** A key is still saved in an entry of its own. But each step of pruning also moves such keys into a *pack*, which holds all those whose hashes are
in one range, and is split at 256. One transaction writes the pack and deletes just the entries that were read. A reader looks for the entry first and for
the pack second, so it misses no key that moves meanwhile. A pack names its range, so one that is missing is noticed, and is not written over.
Pruning [reads the single keys a page at a time](first-packing-slowed-every-batch.md). A backup lists keys singly as before, and a restore packs them. The same ledger now peaks at 0.30 GiB, and its file has 82 MiB, where it had 201.

To tell every old key from a new one takes some bytes for each, so the file must still grow: by 27 MiB and under 3,000 entries a year.

A ledger that keeps every outcome has three entries for each batch. It [counts as full](kept-outcomes-outgrew-the-memory.md) before they outgrow the memory.

**Test.** `a_ledger_that_is_pruned_stops_growing` and the two after it, in `crates/ledger/tests/pruning.rs`. Also
`a_key_that_is_packed_while_it_is_being_read_is_not_missed`, and on each engine `the_idempotency_keys_of_an_old_ledger_are_packed_when_it_is_first_pruned`.

**Cost.** Format 3, which no release has had, has a new kind of entry. An earlier build would not find a packed key, so it must not run on a ledger that this
one has pruned or restored. An upload looks for its key three times, and each now takes one more read, or two of up to 19 kB once there are packs. Each step
of pruning rewrites a pack. The first pruning of an old ledger makes one more change for every 96 keys.
A pack with no good copy, as on an embedded ledger's one disk, refuses every upload whose key is in its range, old or new, until a restore.
A damaged entry refused only its own key.
