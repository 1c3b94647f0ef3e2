# A bit that flipped inside etcd deleted records on every member

**Who found it.** A review of [the bounds of a transaction](bad-bit-in-a-key-on-its-way.md).

**How it showed.** A bit flipped in a key after etcd had checked the transaction, and before it logged it. Every member then deleted or overwrote the same wrong entries. With no archive they were gone.

**Cause.** No member's copy was better than another's. etcd still had the earlier values, but the guard had it compact them within a second.

**Fix.** The log holds each transaction with its bounds, so the damage shows there. Before each compaction, the guard reads what the log has gained, and repeats etcd's check (`guard/src/disk/strays.rs`).
It puts back, from etcd's earlier revisions, each entry that such a write has taken, unless that entry has been written since (`guard/src/undo.rs`).

The other way is to have etcd return what each write replaces. The writer may die before it acts on that, and the answer to a large deletion would be too large.

What is left: the entries are missing for about a second, and a coordinator may meet that. A guard of an earlier release compacts without looking.
A stray entry whose key is no longer text stays, and a scrub names it. A bad bit in a value is still mended only by the leader, which reads each write back.

**Cost.** The guard of etcd's leader reads up to 4 MiB of its log each second, and the whole log when it first leads. Nothing is compacted while that log cannot be read.

**Test.** `entries_that_a_write_has_wrongly_deleted_or_overwritten_on_every_member_come_back`, with real members. `each_entry_that_a_bad_bit_has_a_request_write_is_found_and_no_other` flips every bit of two requests.
