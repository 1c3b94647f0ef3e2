# One bad bit in a key, on its way to etcd, overwrote or deleted another entry

**How it showed.** A bit flipped in the key of an outcome that was being published. Every copy of an earlier outcome was overwritten. With a range to
delete, it could have been the bodies of saved batches.

**Cause.** TLS covers a request only from the moment that it is encrypted. Before that it may wait in the coordinator's memory for seconds, and etcd has no
checksum with which to refuse it. [Reading back](bad-bit-on-the-way-to-the-ledger.md) comes too late for the other entry. Flipping each bit of a request in turn shows
more: one bit makes a put or a read a delete, or moves a write to the branch that runs when its checks fail.

**Fix.** The write is refused, so there is nothing to repair.

- While a transaction waits, its keys are under a checksum, which each engine tests as late as it can.
- etcd refuses a transaction that puts and deletes one key, even in a branch that is never taken. Each request has such a branch, its *bounds*
  (`ledger/src/etcd/bounds.rs`), with which any write that has moved or grown collides. Each check is made twice.
- A read from one member's copy is no longer a transaction.
- A chunk is written only if it is absent. Before, a late copy with a bad bit could replace one that had been read back.

| Other fix | Trouble |
|---|---|
| Have etcd return what was replaced, and put it back | The leader may die in between, and a copy that arrives late is answered to nobody. Deleted bodies would cross the network. |
| Only the checksum | It does not cover the encoded request, which is what waits on a stalled link. |

Late releases of etcd 3.5 count the bounds' puts against the quota. So a read or a deletion that is refused for lack of space is sent again without bounds.
The tests of a full ledger pass on 3.5.16.

**What is left.** A bit that flips inside etcd, between its check and its log, is beyond this. [A guard undoes such a put, but no deletion](bad-bit-inside-etcd.md). A bad bit in a *value* is still mended only afterwards, by a leader that lives that long.

**Test.** `a_bad_bit_in_a_key_on_its_way_spoils_no_other_entry` and `a_late_copy_of_a_chunk_that_is_damaged_spoils_no_saved_body`, in `crates/ledger/tests/saving.rs`.
The tests in `crates/ledger/src/etcd/requests/tests.rs` flip every bit of five requests, and send each result to a real etcd.

**Cost.** Each request grows by about three times the length of its keys, and so does etcd's log. Values are not sent again, and no stored format changes. A guard from
before this takes a heartbeat for a write, so it may wait for a failing member that it could have passed over.

**Found by** reading the code.
