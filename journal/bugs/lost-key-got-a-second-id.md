# An idempotency key that every member had lost got a second id

**Who found it.** An independent test of the core found the lost pack, and a review of the code the lost loose key.

**How it showed.** A queue's only pack, or one loose key, was deleted on every member. Until the next audit, a repeat got a second id. If the leader changed meanwhile, its first pruning began the pack again, in the archive too.

**Cause.** A lost key looks like one that never was. [A leader remembered only the packs that it had seen itself](hidden-pack-was-begun-again.md).

**Fix.** A term remembers the name of each loose key and pack that the archive has, or that it has written (`known_requests.rs`). If the store lacks one, the upload gets 503, and the audit comes at once and mends the store.
No key counts as new, and no pack is begun, before the term has read the archive (`term/requests.rs`). A ledger with `--serve-without-archive` waits only a second for that.

Entries that cannot be read are passed over, so a key is still lost if its entry is unreadable too. At first a long run of those ended every term, as an independent test showed: `a_new_leader_saves_though_many_old_entries_cannot_be_read`.

"A queue that has pruned has a pack" was rejected. It is false of every stored queue whose clients name their ids, keys are packed before the first whole segment is pruned, and it says nothing of loose keys.

**Cost.** An upload with a new key, in a term's first second or so, waits for one read of the checkpoint and the entries since. It gets 503 if that takes over 8 s. The leader keeps 16 bytes for each loose key and each pack.

**Test.** The first three tests of `crates/ledger/tests/archive/lost_records.rs`.
