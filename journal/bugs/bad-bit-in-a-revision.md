# One bad bit that the guard did not look at reached all three disks, and stopped the ledger

## How it showed

In trial 2148 of `harness/bits.py`, at `ae34c4a`, all the members were stopped, and a bit flipped on one, in the revision under
which an entry is filed. Its disk passed the guard's check and was started. etcd then ended at each scrub, with "range failed to
find revision pair". Within seconds the other two had the same bad byte, and no sound copy of that time was left. The ledger did
not work again in the ten minutes that it was given.

## Cause

A revision is two numbers with a `_` between them. etcd skips that byte when it starts, but later searches with it. The guard
checked only a revision's length. No guard joined again, so it was etcd itself that sent the damaged database to the others.

## Fix

The guard's check of a stopped member's file now reads the `_`, and two more things that hide an entry from etcd: the mark of a
deletion, and the flag that tells a value from a bucket. Such a disk counts as damaged, and is replaced.

etcd still sends its database without asking a guard, so damage that the check misses could spread in the same way. See
[what is not covered](../etcd-ledger/damaged-copies.md#not-covered).

## Test

`a_bad_bit_that_hides_an_entry_from_etcd_is_a_flaw`, in `crates/guard/src/disk/database.rs`. Without the fix, all its 18 flips
pass the check. The disk from that trial passes the old guard, and the new one names its damage.

## Cost

None.

**Found by** a trial of `harness/bits.py`.
