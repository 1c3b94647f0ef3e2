# A bit that flipped inside etcd deleted records on every member

**Who found it.** A review of [the bounds of a transaction](bad-bit-in-a-key-on-its-way.md).

**How it showed.** A bit flipped in a key after etcd had checked the transaction, and before it logged it. Every member then deleted or overwrote the same wrong entries. With no archive they were gone.

**Cause.** No member's copy was better than another's. etcd still had the earlier values, but the guard had it compact them within a second.

**Fix.** The log holds each transaction with its bounds, so the damage shows there. Before each compaction, the guard reads what the log has gained, and repeats etcd's check (`guard/src/disk/strays.rs`).
It puts back, from etcd's earlier revisions, an entry that such a put has overwritten, unless that entry has been written or deleted since, or by the same transaction (`guard/src/undo.rs`).

**A deletion is only logged.** Putting its entries back was built, and taken out after a review, since it brought back entries that were rightly gone:

- A later deletion of the same entries, as by the next step of a pruning or by a restore, finds nothing and leaves no revision. So no condition keeps the guard's write from undoing it.
- The bit may have flipped in the bounds. A range whose end has grown looks just like a sound range whose bound has shrunk. A put has no such doubt, since a value's checksum covers its key.
- The log has no revisions, and a guard reads all of it when it first leads. It could take a later, rightful deletion for the stray one.

The other way is to have etcd return what each write replaces. The writer may die before it acts on that, and the answer to a large deletion would be too large.

What is left: only an archive or a backup gives back what was wrongly deleted. An overwritten entry is damaged for about a second, and a coordinator may meet that. A guard of an earlier release compacts without looking.
A stray entry whose key is no longer text stays, and a scrub names it. A bad bit in a value is still mended only by the leader, which reads each write back.

**Cost.** The guard of etcd's leader reads up to 4 MiB of its log each second, and the whole log when it first leads. Nothing is compacted while that log cannot be read.

**Test.** Those in `guard/tests/faults/strays.rs`, with real members. `entries_that_a_write_has_wrongly_deleted_on_every_member_come_back` is expected to fail. `each_entry_that_a_bad_bit_has_a_request_write_is_found_and_no_other` flips every bit of two requests.
