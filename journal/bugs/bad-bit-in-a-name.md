# A bad bit in a record's name lost a body, gave a wrong receipt, or spoilt a backup

## How it showed

One bit turned the key of batch 3 into that of batch 2, on one member. The next leader swept a saved body from all three.
In an outcome's key, it gave id 2 the receipt of batch 3, and a backup with that hole was confirmed and replaced the last good one.

## Cause

The ledger's checksum covers a value and not its key, and a listing was taken to be complete. etcd's entries have since gained a
checksum that covers the key, which mends one member of three. But:

- That checksum was cut off unread where one member's copy is asked for, as by `tutti ledger status` and `repair`, and where
  most members fail it.
- The embedded file had no such checksum. While it is open, redb checks nothing, and a later write gives the damaged page a new
  checksum. A revocation or an idempotency key then simply was not found.
- A missing record fails no checksum. Without a waiting batch's record, the sweep deleted its body. Without a queue's record,
  the queue could be added again, and the sweep deleted all its bodies.

## Fix

- Both engines check keys. etcd's passes on no value that fails its checksum, and refuses a listing that is out of order.
- The embedded engine stores a checksum of each key. A search that a damaged key leads astray ends beside that key, so it checks
  the entries on both sides too, for reads and writes alike. So "not found" can be trusted, with no count of what there should be.
- Every id is accounted for: when a term begins, or else that queue stops and nothing of it is swept; in a backup's file, before
  it replaces the last; and on each member, by `tutti ledger status`.

## Test

`no_body_is_swept_while_a_record_is_missing` and the others in `crates/ledger/tests/names.rs`, and the unit tests of `crates/ledger/src/store/etcd.rs`. `harness/bad_bits.py` now flips bits in keys too,
as `harness/bits.py` does.

## Cost

The embedded file's format: four more bytes for each entry. An embedded read looks at up to two more entries, and fails if one
of those has a damaged key. A backup reads its file back.
