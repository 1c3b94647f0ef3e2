# An idempotency key that every member had lost got a second id

**Who found it.** An independent test of the core found the lost pack, and a review of the code the lost loose key.

**How it showed.** A queue's only pack, or one loose key, was deleted on every member. Until the next audit, a repeat got a second id. If the leader changed meanwhile, its first pruning began the pack again, in the archive too.

**Cause.** A lost key looks like one that never was. [A leader remembered only the packs that it had seen itself](hidden-pack-was-begun-again.md).

**Fix.** A term remembers the name of each loose key and pack that the archive has, or that it has written (`known_requests.rs`). If the store lacks one, the upload gets 503, and the audit comes at once and mends the store.
No key counts as new, and no pack is begun, before the term has read the archive (`term/requests.rs`). A ledger with `--serve-without-archive` waits only a second for that.

"A queue that has pruned has a pack" was rejected. It is false of every stored queue whose clients name their ids, keys are packed before the first whole segment is pruned, and it says nothing of loose keys.

**Cost.** An upload with a new key, in a term's first second or so, waits for one read of the checkpoint and the entries since. It gets 503 if that takes over 8 s. The leader keeps 16 bytes for each loose key and each pack.

**Test.** The first three tests of `crates/ledger/tests/archive/lost_records.rs`.

## An entry that cannot be read

At first a term passed over such an entry, and took its keys for new. So one failed read was taken for an answer. Now an upload with a new key gets 503 until the entry has been read,
or until the leader has put a new state in the log's place, which it does at once. That state has the key if any of the leader's tries could read the entry (`a_lost_key_whose_entry_cannot_be_read_gets_no_second_id`).
The cost is a few seconds of 503 for such uploads, in a term that begins beside an unreadable entry.

**Still open:** if none of those tries works, both copies of the key count as gone, and it gets a second id (`a_lost_key_whose_entry_stays_unreadable_gets_no_second_id`).
A batch's record does not say whether it had a key, so the store then looks just like one whose batch had none. The only safe answer is to refuse every new key for as long as one old entry is unreadable.
That was in effect tried, and [it stops a sound ledger for good](three-rests-of-restores.md#unreadable-old-entries). A cure needs that bit in the record, which is a new format, and takes two releases.
