# One bad bit on one member spread to all three, and erased published batches

## How it showed

One bit flipped in a follower's copy of the seat, the record of who leads. Only the full `tutti ledger status` noticed. Restarting
the members in turn then stopped the cluster in 5 trials of 5, and twice erased four published batches from every disk.

## Cause

Each member tests a transaction's conditions against its own copy, so the damaged one skipped every write. A restarting member
wiped its good disk first, and then copied etcd's leader, which by then might be the damaged one.

## Fix

Every entry ends in a checksum. Each guard checks its own copy, compares its count of writes with the others', and replaces a bad
copy by joining again. The others are checked before a member joins, and its old copy is kept until the new one is checked.
[The design](../etcd-ledger/damaged-copies.md) has the options, and [what is not covered](../etcd-ledger/damaged-copies.md#not-covered): etcd itself can still
send a damaged database to a member that lags. A later trial [met that](bad-bit-in-a-revision.md).

## Test

`crates/guard/tests/faults/bits.rs`, where `a_member_that_skips_writes_is_named_and_mended_and_restarts_lose_nothing` is this
case; `crates/ledger/tests/divergence.rs`; and `crates/tutti/tests/end_to_end/flipped_bits.rs`. Outside CI, `harness/bits.py` runs
[the trials](../etcd-ledger/damaged-copies.md#the-trials).

## Cost

The ledger's format, and room for two copies. With a full backlog, a member's restart takes
[about twice as long](../etcd-ledger/damaged-copies.md#the-price).
