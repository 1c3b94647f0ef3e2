# A bad bit in a deletion erased another outcome from every disk

**Who found it.** An independent test of the ledger.

**How it showed.** All members stopped within a second of a pruning. On one disk a bit flipped in etcd's record of the deletion of outcome 1, which then named outcome 3.
No guard noticed. After a restart of each member in turn, outcome 3 was on no disk, and nothing was set aside.

**Cause.** Three checks each took too little for enough. A deletion's record, a *tombstone*, has no checksum, and the check of the file passed it unread. Members compared only
how many entries they had, and one entry had come back while one had gone. And a previous copy was deleted once the ledger had passed its last change, though a ledger can lose a record later.
The tombstones of batches' records, of packed idempotency keys and of old revisions were as open to this.

**Fix.**

- Before etcd starts, the guard finds each tombstone's transaction in the log, by what that transaction put. A tombstone outside its deletions is a flaw (`guard/src/disk/deletions.rs`).
- Members compare their keys, page by page at one revision: after a start, every ten minutes, and before another member joins (`guard/src/keys.rs`). Of two members that
  differ, the one that lacks a record which an id calls for is replaced.
- A previous copy that has such a record, while the ledger lacks it, is set aside.

etcd's own `HashKV` was not used. It compares only at one compaction, and cannot say which of two members is right.

A tombstone cannot be held against the log if its transaction put nothing, or came in a database from etcd's leader. If only two members then run, and no id tells which is right, both go on,
and the third keeps its disk and does not join. Its log says why.

**Cost.** A member that joins waits for one listing of the keys from each running member, and lists its own once more before it deletes its previous copy. No format has changed.

**Test.** `guard/tests/faults/deletions.rs`.
